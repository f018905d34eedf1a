// The official OpenAI JavaScript SDK against a cluster, the reference and the scripted server. Started by `run`.

import assert from "node:assert/strict";
import { test } from "node:test";
import OpenAI from "openai";

const [cluster, reference, scripted] = ["CLUSTER_URL", "REFERENCE_URL", "SCRIPTED_URL"].map(
  (variable) => new OpenAI({ baseURL: `${process.env[variable]}/v1`, apiKey: "unused", maxRetries: 0 }),
);

function buildChat(content, options) {
  return { model: "any", messages: [{ role: "user", content }], ...options };
}

test("the stream helper assembles what the reference returns for the reported seed", async () => {
  const body = buildChat([{ type: "text", text: "Hej 🙂" }], { max_completion_tokens: 30, logprobs: true, top_logprobs: 3 });
  const streamed = await cluster.chat.completions.stream(body).finalChatCompletion();
  const [expected] = (await reference.chat.completions.create({ ...body, seed: streamed.seed })).choices;
  assert.equal(expected.message.content.length, 30);
  assert.equal(streamed.choices[0].message.content, expected.message.content);
  assert.deepEqual(streamed.choices[0].logprobs.content, expected.logprobs.content);
});

test("a text completion streams up to its stop string", async () => {
  const body = { model: "any", prompt: "Once", seed: 1, max_tokens: 30 };
  const [{ text }] = (await reference.completions.create(body)).choices;
  const stop = text.slice(10, 13);
  let streamedText = "";
  for await (const chunk of await cluster.completions.create({ ...body, stop, stream: true })) {
    streamedText += chunk.choices[0].text;
  }
  assert.equal(streamedText, text.slice(0, text.indexOf(stop)));
});

test("the tool runner calls a function and sends its result back", async () => {
  const cities = [];
  const getWeather = ({ city }) => cities.push(city) && "[[It is mild.]]";
  const tools = [{ type: "function", function: { name: "f", function: getWeather, parse: JSON.parse, parameters: {} } }];
  const body = buildChat('[[<tool_call>{"name": "f", "arguments": {"city": "Århus"}}</tool_call>]]', { tools });
  for (const stream of [false, true]) {
    assert.equal(await scripted.chat.completions.runTools({ ...body, stream }).finalContent(), "It is mild.");
  }
  assert.deepEqual(cities, ["Århus", "Århus"]);
});

test("errors are thrown with their fields", async () => {
  const refusal = cluster.chat.completions.create(buildChat("Hello", { temperature: 9 }));
  await assert.rejects(refusal, { status: 400, param: "temperature" });
  const failure = scripted.chat.completions.stream(buildChat("[fail] [[abc]]")).finalContent();
  await assert.rejects(failure, { code: "chain_failed" });
});

test("keep-alives carry queued requests", async () => {
  const body = buildChat(`[wait ${process.env.WAIT_SECONDS}] [[late]]`);
  const { completions } = scripted.chat;
  const responses = await Promise.all([completions.create(body), completions.stream(body).finalChatCompletion()]);
  assert.deepEqual(responses.map((response) => response.choices[0].message.content), ["late", "late"]);
});
