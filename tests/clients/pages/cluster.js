// Starts the nodes of a test. They have discovery off, and run on loopback or in network namespaces of their own.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

const { LAYERPOOL, WORK_DIRECTORY } = process.env;
const TIMEOUT_MILLISECONDS = 60_000;

const MODEL_ARGUMENTS = ["--model", "synthetic:micro", "--context", "8192", "--sessions", "1"];
/** A second request waits for the only slot. */
const QUEUE_ARGUMENT = "--extra-sessions=0";

/** @type {import("node:child_process").ChildProcess[]} */
const processes = [];
after(() => processes.forEach((child) => child.kill("SIGKILL")));

/**
 * @template T
 * @param {() => Promise<T>} getValue Called until it returns a true value.
 * @returns {Promise<T>}
 */
export async function waitUntil(getValue) {
  let lastError;
  for (const deadline = Date.now() + TIMEOUT_MILLISECONDS; Date.now() < deadline; await setTimeout(50)) {
    const value = await getValue().catch((error) => void (lastError = error));
    if (value) return value;
  }
  throw new Error(`timeout while waiting until ${getValue}`, { cause: lastError });
}

export class ClusterNode {
  directory = mkdtempSync(`${WORK_DIRECTORY}/node-`);
  address = "127.0.0.1";
  /** @type {string[]} */
  #commandPrefix = [];

  /** @param {string} name */
  constructor(name) {
    this.name = name;
  }

  /**
   * Gives the node a network namespace, in which it has `address` on `bridgeName`.
   * @param {string} bridgeName
   * @param {string} address
   * @returns {Promise<void>}
   */
  async createNamespace(bridgeName, address) {
    const holder = spawn("unshare", ["--net", "sh", "-c", "echo ready; exec cat"]);
    processes.push(holder);
    await once(holder.stdout, "data");
    this.address = address;
    this.#commandPrefix = ["nsenter", "--net", `--target=${holder.pid}`];
    runIpCommands([`link add v${holder.pid} master ${bridgeName} up type veth peer name eth0 netns ${holder.pid}`]);
    runIpCommands(["link set lo up", `address add ${address}/24 dev eth0`, "link set eth0 up"], this.#commandPrefix);
  }

  /**
   * @param {...string} upArguments
   * @returns {Promise<void>} Resolves once the API answers.
   */
  async startProcess(...upArguments) {
    const options = [`--name=${this.name}`, "--no-discovery", `--listen=${this.address}:0`, "--api-listen=127.0.0.1:0", "--threads=1"];
    const env = { ...process.env, LAYERPOOL_CACHE_DIR: `${this.directory}/cache` };
    this.process = spawn(...this.#buildCommand(["up", ...options, QUEUE_ARGUMENT, ...upArguments]), { env, stdio: "ignore" });
    processes.push(this.process);
    this.dashboardLink = await waitUntil(() => this.runCli("dashboard"));
  }

  /** @returns {Promise<void>} */
  async killProcess() {
    this.process.kill("SIGKILL");
    await once(this.process, "exit");
  }

  /**
   * @param {...string} commandArguments
   * @returns {Promise<string>}
   */
  async runCli(...commandArguments) {
    return (await promisify(execFile)(...this.#buildCommand(commandArguments))).stdout.trim();
  }

  /**
   * @param {string} name Of a route under /cluster.
   * @returns {Promise<any>} Only on loopback.
   */
  async fetchState(name = "status") {
    return (await fetch(new URL(`/cluster/${name}`, this.dashboardLink))).json();
  }

  /**
   * @param {string[]} commandArguments
   * @returns {[string, string[]]}
   */
  #buildCommand(commandArguments) {
    const [program, ...rest] = [...this.#commandPrefix, LAYERPOOL, ...commandArguments, `--data-dir=${this.directory}/data`];
    return [program, rest];
  }
}

/**
 * @param {string[]} commands
 * @param {string[]} commandPrefix
 * @returns {void}
 */
export function runIpCommands(commands, commandPrefix = []) {
  const [program, ...rest] = [...commandPrefix, "ip", "-batch", "-"];
  execFileSync(program, rest, { input: commands.join("\n") });
}

/**
 * @param {ClusterNode[]} nodes
 * @param {string} memory Of each node. The model needs about 210 MB.
 * @returns {Promise<void>} Resolves once every node serves.
 */
export async function startCluster(nodes, memory) {
  await nodes[0].startProcess(`--memory=${memory}`, "--new", ...MODEL_ARGUMENTS);
  const joinCode = await nodes[0].runCli("invite");
  await Promise.all(nodes.slice(1).map((node) => node.startProcess(`--memory=${memory}`, `--join=${joinCode}`)));
  await waitUntilServing(nodes);
}

/**
 * @param {ClusterNode[]} nodes
 * @returns {Promise<void>}
 */
export async function waitUntilServing(nodes) {
  for (const node of nodes) {
    await waitUntil(async () => {
      const { state, voters } = JSON.parse(await node.runCli("status", "--json"));
      return state === "serving" && voters.length >= (nodes.length < 3 ? 1 : 3);
    });
  }
}
