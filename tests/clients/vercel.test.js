// Vercel's AI SDK with its default settings, against a real model and the scripted server. Started by `run`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createOpenAI } from "@ai-sdk/openai";
import { generateObject, generateText, stepCountIs, streamText, tool } from "ai";
import { z } from "zod";

const [real, scripted] = ["REAL_MODEL_URL", "SCRIPTED_URL"].map((variable) =>
  createOpenAI({ baseURL: `${process.env[variable]}/v1`, apiKey: "unused" }),
);
const tools = {
  get_weather: tool({
    description: "Get the current weather in a city",
    inputSchema: z.object({ city: z.string() }),
    execute: async ({ city }) => ({ celsius: 17, summary: `[[It is 17 degrees in ${city}.]]` }),
  }),
};

test("generateObject returns an object of the schema through both protocols", async () => {
  const schema = z.object({ name: z.string().max(20), age: z.number().int().min(0).max(120) });
  for (const model of [real("any"), real.chat("any")]) {
    const { object } = await generateObject({ model, schema, prompt: "Ada is 36 years old. Describe her." });
    assert.deepEqual(Object.keys(object), ["name", "age"]);
  }
});

test("a tool loop sends reasoning, text and the call back", async () => {
  const prompt = '[[<think>Ask.</think>Wait.<tool_call>{"name": "get_weather", "arguments": {"city": "Oslo"}}</tool_call>]]';
  for (const generate of [generateText, streamText]) {
    const steps = await (await generate({ model: scripted("any"), prompt, tools, stopWhen: stepCountIs(2) })).steps;
    assert.deepEqual([steps[0].reasoningText, ...steps.map((step) => step.text)], ["Ask.", "Wait.", "It is 17 degrees in Oslo."]);
  }
});

test("a real model uses a tool", { skip: !process.env.CHAT_MODEL }, async () => {
  // With thinking on, SmolLM3's most likely reply to the tool's result is the same call again.
  const providerOptions = { openai: { forceReasoning: true, reasoningEffort: "none" } };
  const prompt = "What is the weather in Oslo?";
  const result = streamText({ model: real("any"), prompt, tools, providerOptions, stopWhen: stepCountIs(3) });
  assert.match(await result.text, /17/);
});

test("a failure ends the stream with an error", async () => {
  /** @type {unknown[]} */
  const errors = [];
  const result = streamText({ model: scripted("any"), prompt: "[fail] [[abc]]", onError: ({ error }) => void errors.push(error) });
  assert.equal(await result.finishReason, "error");
  assert.match(JSON.stringify(errors[0]), /a stage was lost/);
});
