# The chat page sent another history than it showed

Id: F46. Status: fixed.

Found by a model-run test of the chat page. A partial answer whose retry was refused was appended to the previous
answer. A question without an answer was joined to the next one, so an upgraded conversation's too long question blocked
every later one.

**Cause.** `buildRequestMessages` omitted single messages, and joined neighbours with the same role.

**Fix.** A turn is sent whole or not at all, and new messages are never joined. One predicate, `isTurnOmitted`, decides both
what is sent and what is dimmed, and the turn's notice says that later messages are sent without it.

**Regression, fixed.** A second model-run test found that a stored conversation lost a question which the model had
answered together with the next one. New questions now have `isStandalone`. One without it, and any edit of it, is still
joined to the unanswered questions before it, for as long as it is sent itself.

**Rejected.** Sending an unanswered question as a message of its own: many templates need alternating roles, and a too
long one would still block the conversation.

**Cost.** The model no longer sees a question that was stopped before its answer began. Retry sends it.

**Tests.** "a partial answer whose retry was refused is left out with its question" in
`tests/clients/pages/chat.test.js`, and "a new message keeps earlier ones that were refused, stopped or cut off" in
`lost_text.test.js`, which used to assert the joined text; there also "an unanswered question that the previous release
joined to the next one is still sent".
