// A conversation is a tree of messages. An edit or a new answer adds a sibling, so no operation removes text.

/**
 * @typedef {{name: string, text: string, imageUrl?: string}} Attachment An image has no text.
 * @typedef {{content: string, attachments: Attachment[]}} Draft
 * @typedef {Draft & {id: string, parentId: ?string, role: "user", isStandalone?: boolean}} Question Without
 *   `isStandalone`, as an earlier release stored it, it is joined to the unanswered questions directly before it.
 *
 * @typedef {object} Answer
 * @property {string} id
 * @property {string} parentId
 * @property {"assistant"} role
 * @property {string} content
 * @property {string} reasoning
 * @property {"active" | "complete" | "stopped" | "failed" | "truncated" | "refused"} state The context ended a
 *   truncated answer, and was too short for the prompt of a refused one.
 * @property {string} notice The progress of an active answer, or why another is not complete.
 * @property {?number} progress From 0 to 1, if the notice has a progress bar.
 * @property {?Remedies} remedies Of a truncated or refused answer.
 * @property {RequestOptions} options Sent with every attempt, so that each produces the same text.
 * @property {string} [modelId] Of the model that wrote the text, as its response named it.
 * @property {number} firstSentIndex Earlier messages of the path are shown, but not sent, because the context was full.
 * @property {"refused" | "omitted"} [imageState] Of the path's images, if the model reads only text. Only the user's
 *   choice omits them.
 * @property {number} tokenCount Of the prompt and the answer; zero until the answer ends.
 * @property {string} tabId The only tab that may write an active answer.
 * @property {number} startTime When it last became active, in Unix milliseconds.
 *
 * @typedef {{seed: number, template_unix_seconds: number, model?: string, enable_thinking?: boolean}} RequestOptions
 * @typedef {{firstSentIndex: number}} Remedies The question fits alone, and with the messages from this index on.
 * @typedef {Question | Answer} Message
 * @typedef {{content: string, reasoning: string}} AnswerText
 * @typedef {{sharedName: string, text: string}} SystemPrompt The text is a shared prompt's, if any, and then the user's.
 *
 * @typedef {object} Conversation
 * @property {string} id Sorts by creation time.
 * @property {Message[]} messages In order of creation.
 * @property {?string} leafId The last answer of the path that is shown.
 * @property {SystemPrompt} [systemPrompt] It never changes.
 */

const SECONDS_PER_DAY = 86_400;

/** @returns {number} Below 2^31, which no server takes to mean "unset". */
function generateSeed() {
  return crypto.getRandomValues(new Uint32Array(1))[0] >>> 1;
}

/** @returns {string} */
export function generateId() {
  return `${Date.now()}-${generateSeed()}`;
}

/**
 * @param {string} id
 * @returns {Conversation}
 */
export function createConversation(id) {
  return { id, messages: [], leafId: null };
}

/**
 * @param {Conversation} conversation
 * @param {?string} parentId
 * @param {Draft} draft
 * @returns {Question}
 */
export function addQuestion(conversation, parentId, draft) {
  /** @type {Question} */
  const question = { id: generateId(), parentId, role: "user", isStandalone: true, ...draft };
  conversation.messages.push(question);
  conversation.leafId = question.id;
  return question;
}

/**
 * @param {Conversation} conversation
 * @param {string} questionId
 * @returns {Answer} Empty and stopped.
 */
export function addAnswer(conversation, questionId) {
  const previousAnswer = listPath(conversation, questionId).findLast((message) => message.role === "assistant");
  const dayStartSeconds = Math.floor(Date.now() / 1000 / SECONDS_PER_DAY) * SECONDS_PER_DAY;
  /** @type {Answer} */
  const answer = {
    id: generateId(),
    parentId: questionId,
    role: "assistant",
    content: "",
    reasoning: "",
    state: "stopped",
    notice: "",
    progress: null,
    remedies: null,
    options: { seed: generateSeed(), template_unix_seconds: dayStartSeconds },
    firstSentIndex: previousAnswer?.firstSentIndex ?? 0,
    tokenCount: 0,
    tabId: "",
    startTime: 0,
  };
  conversation.messages.push(answer);
  conversation.leafId = answer.id;
  return answer;
}

/**
 * @param {Conversation} conversation
 * @returns {Answer[]}
 */
export function listAnswers(conversation) {
  return conversation.messages.filter((message) => message.role === "assistant");
}

/**
 * @param {Conversation} conversation
 * @returns {Answer | undefined} There is at most one, except after a merge, whose active answers run in turn.
 */
export function findActiveAnswer(conversation) {
  return listAnswers(conversation).find((answer) => answer.state === "active");
}

/**
 * @param {Conversation} conversation
 * @param {?string} lastId
 * @returns {Message[]} From the first question to `lastId`. Questions and answers alternate.
 */
export function listPath(conversation, lastId = conversation.leafId) {
  const path = [];
  for (const message of conversation.messages.toReversed()) {
    if (message.id === (path.length ? path[path.length - 1].parentId : lastId)) path.push(message);
  }
  return path.reverse();
}

/**
 * Shows the newest path through the message `messageId`.
 * @param {Conversation} conversation
 * @param {string} messageId
 * @returns {void}
 */
export function selectVersion(conversation, messageId) {
  const subtreeIds = new Set([messageId]);
  for (const message of conversation.messages) {
    if (message.parentId && subtreeIds.has(message.parentId)) subtreeIds.add(message.id);
  }
  conversation.leafId = [...subtreeIds][subtreeIds.size - 1];
}

/**
 * @param {AnswerText} text
 * @param {AnswerText} prefix
 * @returns {boolean} True also if they are equal.
 */
export function extendsText(text, prefix) {
  return text.reasoning.startsWith(prefix.reasoning) && text.content.startsWith(prefix.content);
}

/**
 * A turn is sent whole or not at all. A question that was refused for its length would block every later one, and one
 * without answer text would break the alternation of roles that many chat templates need. The exception is an unanswered
 * question that is joined to a later one which is sent.
 * @param {Message[]} path
 * @param {number} index Of a question or an answer.
 * @returns {boolean} Whether a request for a later question leaves the message out.
 */
export function isTurnOmitted(path, index) {
  const answerIndex = path[index].role === "user" ? index + 1 : index;
  const answer = path[answerIndex];
  if (answer?.role !== "assistant") return false;
  if (answer.state === "refused") return true;
  if (answer.content) return false;
  const nextQuestion = path.find((message, nextIndex) => {
    if (nextIndex <= answerIndex || message.role !== "user") return false;
    const nextAnswer = /** @type {Answer | undefined} */ (path[nextIndex + 1]);
    return !nextAnswer || (nextAnswer.state !== "refused" && nextAnswer.content);
  });
  return nextQuestion?.role !== "user" || Boolean(nextQuestion.isStandalone);
}

/**
 * @param {Message[]} path Ends with a question.
 * @param {SystemPrompt} [systemPrompt]
 * @returns {{role: string, content: string | object[]}[]}
 */
export function buildRequestMessages(path, systemPrompt) {
  /** @type {{role: string, texts: string[], images: object[]}[]} */
  const turns = systemPrompt ? [{ role: "system", texts: [systemPrompt.text], images: [] }] : [];
  for (const [index, message] of path.entries()) {
    const [text, attachments] = message.role === "user" ? [formatQuestion(message), message.attachments] : [message.content, []];
    const images = attachments.flatMap(({ imageUrl }) => (imageUrl ? { type: "image_url", image_url: { url: imageUrl } } : []));
    if ((!text && images.length === 0) || isTurnOmitted(path, index)) continue;
    if (turns.at(-1)?.role !== message.role) turns.push({ role: message.role, texts: [], images: [] });
    turns[turns.length - 1].texts.push(text);
    turns[turns.length - 1].images.push(...images);
  }
  return turns.map(({ role, texts, images }) => {
    const text = texts.filter(Boolean).join("\n\n");
    return { role, content: images.length ? [...images, { type: "text", text }] : text };
  });
}

/**
 * @param {Message[]} path
 * @returns {Message[]} With a note instead of each image.
 */
export function omitImages(path) {
  const text = "[This image is omitted, because this model reads only text.]";
  const replaceImage = (/** @type {Attachment} */ attachment) => (attachment.imageUrl ? { name: attachment.name, text } : attachment);
  return path.map((message) => (message.role === "user" ? { ...message, attachments: message.attachments.map(replaceImage) } : message));
}

/**
 * @param {Question} question
 * @returns {string}
 */
export function formatQuestion({ content, attachments }) {
  const files = attachments.map(({ name, text, imageUrl }) => !imageUrl && `<file name=${JSON.stringify(name)}>\n${text}\n</file>`);
  return [...files, content].filter(Boolean).join("\n\n");
}
