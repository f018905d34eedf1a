// Codex with its default settings, against the scripted server. It also contacts its vendor, so this file runs in a new
// network namespace.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, writeFileSync } from "node:fs";
import { networkInterfaces } from "node:os";
import { after, test } from "node:test";
import { promisify } from "node:util";

/** Codex's instructions and tools have about 50 kB, and the scripted model has a token for each byte. */
const CONTEXT_TOKENS = 131_072;

assert.deepEqual(networkInterfaces(), {}, "expected an empty network namespace; see tests/clients/run");
execFileSync("ip", ["link", "set", "lo", "up"]);
const server = spawn(process.env.SCRIPTED_SERVER, [String(CONTEXT_TOKENS)]);
after(() => server.kill());
const url = String(await once(server.stdout, "data")).trim();

/** Returns Codex's final answer. The scripted model makes `call`, and then answers with what the result dictates. */
async function runCodex(options, call) {
  const directory = mkdtempSync(`${process.env.WORK_DIRECTORY}/codex-`);
  const provider = `[model_providers.layerpool]\nname = "layerpool"\nbase_url = "${url}/v1"\n`;
  writeFileSync(`${directory}/config.toml`, `model_provider = "layerpool"\n${provider}`);
  writeFileSync(`${directory}/note.txt`, "[[The note says 42.]]");
  const prompt = `[[<tool_call>${JSON.stringify(call)}</tool_call>]]`;
  const run = promisify(execFile)(process.env.CODEX, ["exec", "--skip-git-repo-check", ...options, prompt], {
    cwd: directory,
    env: { PATH: process.env.PATH, HOME: directory, CODEX_HOME: directory },
    timeout: 120_000,
  });
  run.child.stdin.end();
  return await run;
}

const command = { cmd: "cat note.txt" };
for (const [model, options, call] of [
  ["its default model", [], { name: "exec", arguments: { input: `text(await tools.exec_command(${JSON.stringify(command)}))` } }],
  ["an unknown model", ["--model", "any"], { name: "exec_command", arguments: command }],
]) {
  test(`Codex completes a tool loop with the tools of ${model}`, async () => {
    const { stdout, stderr } = await runCodex(options, call);
    assert.equal(stdout.trim(), "The note says 42.", stderr);
  });
}
