// Ollama's JavaScript client against a cluster, the reference and the scripted server. Started by `run`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ollama } from "ollama";

const [cluster, reference, scripted] = ["CLUSTER_URL", "REFERENCE_URL", "SCRIPTED_URL"].map((variable) => new Ollama({ host: process.env[variable] }));

function buildChat(content, options) {
  return { model: "any", messages: [{ role: "user", content }], ...options };
}

async function collectParts(stream) {
  const parts = [];
  for await (const part of await stream) parts.push(part);
  return parts;
}

test("the version and the models are listed", async () => {
  assert.match((await cluster.version()).version, /^\d+\.\d+\.\d+$/);
  const [{ name }] = (await cluster.list()).models;
  assert.equal((await cluster.ps()).models[0].model, name);
  assert.ok((await cluster.show({ model: name })).capabilities.includes("completion"));
});

test("a stream and a generation equal the reference", async () => {
  const options = { seed: 3, num_predict: 30 };
  const expected = (await reference.chat(buildChat("Hi", { options }))).message.content;
  const parts = await collectParts(cluster.chat(buildChat("Hi", { options, stream: true })));
  assert.deepEqual([parts.map((part) => part.message.content).join(""), parts.at(-1).eval_count], [expected, 30]);
  assert.equal((await cluster.generate({ model: "any", prompt: "Hi", options })).response, expected);
});

test("a call's result continues the conversation", async () => {
  const tools = [{ type: "function", function: { name: "add", parameters: { type: "object", properties: { a: { type: "number" } } } } }];
  const chat = buildChat('[[<think>Add.</think><tool_call>{"name": "add", "arguments": {"a": 1}}</tool_call>]]', { tools, think: true });
  const { message } = await scripted.chat(chat);
  assert.deepEqual([message.thinking, message.tool_calls[0].function.arguments], ["Add.", { a: 1 }]);
  chat.messages.push(message, { role: "tool", tool_name: "add", content: "[[Two]]" });
  assert.equal((await scripted.chat(chat)).message.content, "Two");
});

test("a queued stream completes, and a failure rejects with its message", async () => {
  const parts = await collectParts(scripted.chat(buildChat(`[wait ${process.env.WAIT_SECONDS}] [[late]]`, { stream: true })));
  assert.equal(parts.map((part) => part.message.content).join(""), "late");
  await assert.rejects(collectParts(scripted.chat(buildChat("[fail] [[cut]]", { stream: true }))), /a stage was lost/);
  await assert.rejects(scripted.chat(buildChat("[fail] [[cut]]")), { status_code: 503, message: /a stage was lost/ });
  await assert.rejects(cluster.pull({ model: "any" }), { status_code: 404 });
});
