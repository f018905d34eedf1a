// The dashboard of three nodes, any two of which hold the model. The tests run in order on that cluster.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { DEVICES, MARKUP, openTab, testPage } from "./browser.js";
import { clickButton, readMessages, recordRequests, sendMessage, waitForState } from "./chat_page.js";
import { ClusterNode, startCluster, waitUntil, waitUntilServing } from "./cluster.js";

const nodes = ["node-0", "node-1", MARKUP].map((name) => new ClusterNode(name));
before(() => startCluster(nodes, "150MB"));

/** @type {() => string} */
const getKeylessLink = () => new URL("/", nodes[0].dashboardLink).href;

/** @returns {Promise<ClusterNode>} */
async function findLastStageNode() {
  await waitUntilServing(nodes);
  const { chains } = await nodes[0].fetchState();
  return nodes.find(({ name }) => name === chains.at(-1).stages.at(-1).node);
}

/**
 * Creates a key in the dashboard, and asks a question with it whose answer fills the context.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 * @returns {Promise<import("playwright-core").Page>} That person's chat page, in a profile of its own.
 */
async function startChatAs(page, name) {
  await page.getByLabel("A key for a person").fill(name);
  await clickButton(page, "Create key");
  const key = await page.locator("dialog code").textContent();
  await clickButton(page, "Close");
  const chatPage = await page.context().browser().newPage();
  page.on("close", () => chatPage.close());
  await chatPage.goto(new URL(`/chat#key=${key}`, nodes.find((node) => !node.dashboardLink.startsWith(page.url())).dashboardLink).href);
  await sendMessage(chatPage, "A private question");
  return chatPage;
}

for (const [deviceName, options] of DEVICES) {
  testPage(`the chain is shown, and names stay text, on ${deviceName}`, async (page) => {
    await page.goto(getKeylessLink());
    await page.locator("#machines").getByText(MARKUP, { exact: true }).waitFor();
    const status = await nodes[0].fetchState();
    const stageNames = status.chains.flatMap((chain) => chain.stages.map((stage) => stage.node));
    assert.deepEqual(await page.locator(".stage.serving strong").allTextContents(), stageNames);
    await page.locator("#plans").getByText(`Epoch ${status.epoch}`, { exact: true }).waitFor();
    assert.ok(await page.getByRole("button", { name: "Pause" }).isDisabled());
  }, options);
}

testPage("the members of a group are one stage, and each shows its share", async (page) => {
  const status = await nodes[0].fetchState();
  const [chain] = status.chains;
  const buildStage = (node, first_layer, start, end) => ({ ...chain.stages[0], node, first_layer, layer_count: 4, share: { start, end } });
  chain.stages = [buildStage("a", 0, 0, 10080), buildStage("b", 0, 10080, 40320), buildStage("c", 4, 0, 40320)];
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  await page.goto(getKeylessLink());
  await page.locator(".chain-title").getByText("2 stages").waitFor();
  assert.deepEqual(await page.locator(".stage strong + p").allTextContents(), ["25% of layers 0–3", "75% of layers 0–3", "Layers 4–7"]);
  assert.deepEqual(await page.locator(".layers span").allTextContents(), ["4 layers", "4 layers"]);
});

testPage("dashboard stays small and keeps keyboard focus at 1,000 nodes", async (page) => {
  const status = await nodes[0].fetchState();
  const [[member], [chain]] = [status.members, status.chains];
  status.members = Array.from({ length: 1000 }, (_, index) => ({ ...member, name: `node-${index}` }));
  status.chains = Array.from({ length: 85 }, (_, chainIndex) => {
    const buildStage = (_, index) => ({ ...chain.stages[0], node: `node-${chainIndex * 10 + index}` });
    return { ...chain, stages: Array.from({ length: 10 }, buildStage) };
  });
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  await page.goto(getKeylessLink());
  await page.getByRole("button", { name: "Chain 85" }).press("Enter");
  await page.locator(".stage").getByText("node-849").waitFor();
  assert.equal(await page.evaluate(() => document.activeElement.id), "chain-84");
  await page.getByRole("button", { name: "Next" }).click();
  await page.getByText("26–50 of 1000").waitFor();
  assert.ok((await page.locator("*").count()) < 3000);
  await page.getByLabel("Filter machines").fill("NODE-999");
  assert.deepEqual(await page.locator("#machines strong").allTextContents(), ["node-999"]);
});

testPage("the memory limit is read as on the command line", async (page) => {
  await page.goto(nodes[0].dashboardLink);
  const cases = [["1,5", 'Invalid size "1,5"'], ["0.5", "write 0.5GB"], ["900 TB", "more than this machine's"], ["155 MB", "is now 155 MB"]];
  for (const [text, expected] of cases) {
    await page.locator("#local-state").getByText("150 MB").waitFor();
    await page.getByLabel("Memory limit").fill(text);
    await clickButton(page, "Set limit");
    await page.locator("#command-result").getByText(expected).waitFor();
    assert.doesNotMatch(await page.locator("#command-result").textContent(), /budget_bytes|column|JSON/);
  }
  await page.locator("#local-state").getByText("155 MB").waitFor();
  await nodes[0].runCli("memory", "150MB");
  await page.locator("#command-result:empty").waitFor({ state: "attached" });

  await page.getByLabel("Admit a new machine").fill("not a code");
  await page.keyboard.press("Enter");
  await page.locator("#command-result.failed").waitFor();
  assert.equal(new URL(page.url()).hash, "");
  await clickButton(page, "Switch to the dark theme");
  assert.equal(await page.evaluate(() => getComputedStyle(document.body).backgroundColor), "rgb(17, 19, 24)");
});

testPage("requests through other nodes are listed, and end when cancelled or revoked", async (page) => {
  await page.goto(nodes[0].dashboardLink);
  const anaPage = await startChatAs(page, "Ana");
  const { model } = await nodes[0].fetchState();
  await page.locator("#requests tr", { hasText: new RegExp(`^Ana${model.name}writing\\d`) }).waitFor();
  const otherPage = await startChatAs(page, MARKUP);
  await page.getByText("1 running · 1 waiting").waitFor();
  await otherPage.getByText("You are next").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /private question/);

  const keylessPage = await openTab(page, new URL("/", nodes[2].dashboardLink).href);
  await keylessPage.getByText("1 running · 1 waiting").waitFor();
  assert.doesNotMatch(await keylessPage.locator("main").innerText(), /Ana|Cancel/);

  await page.bringToFront();
  await clickButton(page, `Revoke the key of ${MARKUP}`);
  await otherPage.locator(".answer").getByText("Your key was revoked").waitFor();
  await clickButton(page, "Cancel the request of Ana");
  await anaPage.getByText("An administrator cancelled this request").waitFor();
  await page.getByText("0 running · 0 waiting").waitFor();
});

for (const [deviceName, options] of DEVICES) {
  testPage(`the time of the earlier answers' tokens is drawn for each machine, on ${deviceName}`, async (page) => {
    await page.goto(nodes[2].dashboardLink);
    await page.locator("#speed").getByText(/A token takes .*% of the hardware’s limit/).waitFor();
    const [chain] = (await nodes[2].fetchState("requests")).speed.chains;
    assert.deepEqual(await page.locator(".token-times li > :first-child").allTextContents(), chain.stages.map((stage) => stage.node));
    assert.ok((await page.locator(".time-bar .computing").first().boundingBox()).width > 0);
    await page.locator("#speed").getByText(/^First token: median/).waitFor();
  }, options);
}

testPage("a new key outlasts a repeated Enter, and works beside the administration key", async (page) => {
  await page.goto(nodes[0].dashboardLink);
  await page.getByLabel("A key for a person").fill("Dee");
  await page.keyboard.type("\n\n");
  const key = await page.locator("dialog code").textContent();
  await page.keyboard.press("Enter");
  await page.locator("dialog").getByText("Copied").waitFor();
  await clickButton(page, "Close");
  await page.locator("dialog").waitFor({ state: "detached" });
  await page.keyboard.type("Eve");
  assert.equal(await page.getByLabel("A key for a person").inputValue(), "Eve");
  assert.equal(await page.locator("#people-result").textContent(), "");

  const readAuthorization = async (path) => {
    await page.goto(new URL(path, nodes[0].dashboardLink).href);
    await page.waitForFunction(() => !sessionStorage.getItem("candidateKey"));
    const [request] = await Promise.all([page.waitForRequest("**/v1/models"), page.reload()]);
    return request.headers().authorization;
  };
  assert.equal(await readAuthorization(`/chat#key=${key}`), `Bearer ${key}`);
  await page.goto(getKeylessLink());
  await page.locator("#keys").getByText("Dee").waitFor();
  assert.equal(await readAuthorization("/chat"), `Bearer ${key}`);
});

testPage("a phone shows the whole table of requests", async (page) => {
  const requests = [{ id: "1", node: "workstation-in-the-hall", user: "owner", state: "generating", elapsed_seconds: 700, output_tokens: 12520, tokens_per_second: 11.5 }];
  const json = { running_count: 1, waiting_count: 0, tokens_per_second: 11.5, is_complete: true, requests };
  await page.route("**/cluster/requests", (route) => route.fulfill({ json }));
  await page.goto(nodes[0].dashboardLink);
  await page.locator("#requests button").waitFor();
  assert.ok(await page.locator("#request-table").evaluate((table) => table.scrollWidth <= table.clientWidth));
}, DEVICES[1][1]);

testPage("the pause dialog opens for a pending stage, and follows the requests", async (page) => {
  const node = await findLastStageNode();
  const status = await node.fetchState();
  Object.assign(status, { state: "loading", chains: [], pending_chains: status.chains, indispensable_nodes: [] });
  status.members.forEach((member) => (member.assigned_bytes = 0));
  const list = { running_count: 0, waiting_count: 0, tokens_per_second: 0, is_complete: true, requests: [] };
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  await page.route("**/cluster/requests", (route) => route.fulfill({ json: list }));
  await page.route("**/admin/command", (route) => route.abort());
  await page.goto(node.dashboardLink);
  await clickButton(page, "Pause");
  assert.match(await page.locator("dialog").innerText(), /Nobody is using.*nobody gets an answer/s);
  list.requests.push({ id: "1", user: "Cy", state: "waiting", elapsed_seconds: 1, output_tokens: 0, tokens_per_second: null });
  await page.locator("dialog").getByText("1 answer, for Cy").waitFor();
});

/** Opens the dashboard of a machine with layers, after `changeStatus` has edited its status. */
async function openWithStatus(page, changeStatus, requests = []) {
  const node = await findLastStageNode();
  const status = { ...(await node.fetchState()), indispensable_nodes: [] };
  changeStatus(status, status.members.find(({ name }) => name === node.name));
  const list = { running_count: 0, waiting_count: requests.length, tokens_per_second: 0, is_complete: true, requests };
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  await page.route("**/cluster/requests", (route) => route.fulfill({ json: list }));
  await page.route("**/admin/command", (route) => route.abort());
  await page.goto(node.dashboardLink);
}

const describeAddedModel = (nodeName) => ({ name: "coder", state: "serving", weight_bytes: 1, nodes: [nodeName], coverage: [], problem: null });

testPage("a machine's row has its standby's limits and its added model's memory, and the draft model is named", async (page) => {
  await openWithStatus(page, (status, member) => {
    status.chains.forEach((chain) => (chain.slot_count = 6));
    status.coverage = [{ node: member.name, slot_count: 4, missing_bytes: 0 }];
    status.added_models = [describeAddedModel(member.name), { ...describeAddedModel(member.name), name: "covered", coverage: status.coverage }];
    status.draft = { name: "tiny", weight_bytes: 1, problem: null, drafters: [] };
    member.added_model_bytes = member.budget_bytes / 4;
  });
  const row = page.locator("#machines li", { hasText: "this machine" });
  assert.match(await row.innerText(), /standby ready \(4 of 6 slots\), but not for coder$/im);
  assert.equal(await row.locator("i.added").evaluate((segment) => segment.style.width), "25%");
  assert.match(await page.locator("#facts").innerText(), /tiny, .*loading/);
});

testPage("the pause dialog opens on a machine that runs only an added model, and names it", async (page) => {
  const requests = [{ id: "1", user: "Cy", state: "waiting", elapsed_seconds: 1, output_tokens: 0, tokens_per_second: null }];
  const moveStages = (status, member) => {
    status.chains.forEach((chain) => (chain.stages = chain.stages.map((stage) => ({ ...stage, node: "other" }))));
    Object.assign(status, { pending_chains: [], added_models: [{ ...describeAddedModel(member.name), needs_local_node: true }] });
  };
  await openWithStatus(page, moveStages, requests);
  await clickButton(page, "Pause");
  assert.match(await page.locator("dialog").innerText(), /may interrupt 1 answer.*lack room for coder, which will not answer/s);
  assert.equal(await page.getByRole("button", { name: "Hand over first" }).count(), 0);
});

const describeDraftModel = (node) => {
  const memory = { weight_bytes: 326e6, cache_bytes: 300e6, scratch_bytes: 1e6 };
  return { name: "tiny", weight_bytes: 326e6, problem: null, drafters: [{ node, state: "serving", memory, memory_bytes: 627e6 }] };
};

testPage("the pause dialog names only the added models and the draft model of this machine", async (page) => {
  await openWithStatus(page, (status, member) => {
    status.added_models = [describeAddedModel(member.name), { ...describeAddedModel("other"), name: "embedder" }];
    status.draft = describeDraftModel(member.name);
  });
  await clickButton(page, "Pause");
  const text = await page.locator("dialog").innerText();
  assert.match(text, /runs coder\..*draft model tiny.*Hand over first/s);
  assert.doesNotMatch(text, /embedder/);
});

testPage("a phone shows each model's memory, each request's model, a long badge and the plans by time", async (page) => {
  const plans = [[1000000002, 20], [1, 10], [3, 30]].map(([epoch, unix_seconds]) => ({ epoch, unix_seconds, reason: "" }));
  await page.route("**/cluster/plans", (route) => route.fulfill({ json: plans }));
  const name = "SmolVLM-256M-Instruct-with-a-long-name";
  const requests = [{ id: "1", user: "Cy", model: name, state: "waiting", elapsed_seconds: 1, output_tokens: 0, tokens_per_second: null }];
  const addModels = (status, member) => {
    status.coverage = [{ node: member.name, slot_count: 1, missing_bytes: 0 }];
    status.added_models = [{ ...describeAddedModel(member.name), name, weight_bytes: 513e6, memory_bytes: 973e6 }];
    status.draft = describeDraftModel(member.name);
  };
  await openWithStatus(page, addModels, requests);
  await page.locator("#added-models").getByText("513 MB of weights in 973 MB of memory").waitFor();
  assert.match(await page.locator("#facts").innerText(), /326 MB of weights in 627 MB of memory/);
  assert.deepEqual(await page.locator("#plans strong").allTextContents(), ["Epoch 3", "Epoch 1000000002", "Epoch 1"]);
  assert.match(await page.locator("#requests tr").innerText(), new RegExp(name));
  assert.ok(await page.locator("#machines").evaluate((list) => list.scrollWidth <= list.clientWidth));
}, DEVICES[1][1]);

testPage("the pause dialog offers no handover without a leader", async (page) => {
  await openWithStatus(page, (status) => (status.leader = null));
  await clickButton(page, "Pause");
  assert.match(await page.locator("dialog").innerText(), /nobody gets an answer/);
  assert.equal(await page.getByRole("button", { name: "Hand over first" }).count(), 0);
});

testPage("a link on a specific address is shown, and can be stopped", async (page) => {
  await nodes[1].runCli("share", "--listen=127.0.0.1:0");
  await page.goto(nodes[0].dashboardLink);
  await page.getByText("Shared through the link of node-1.").waitFor();
  await clickButton(page, "Stop sharing");
  await page.getByText("Sharing is off.").waitFor();
});

testPage("requests without a key name their machine, and keep their rows while their reported ages swap", async (page) => {
  let replyCount = 0;
  const buildRequest = (node) => ({ id: node, node, user: "owner", state: "generating", elapsed_seconds: 1, tokens_per_second: 1 });
  await page.route("**/cluster/requests", (route) => {
    const requests = (++replyCount === 1 ? ["a", "b"] : ["b", "a"]).map((node) => ({ ...buildRequest(node), output_tokens: replyCount }));
    if (replyCount > 1) requests[1].state = "waiting";
    return route.fulfill({ json: { running_count: 2, waiting_count: 0, tokens_per_second: 2, is_complete: true, requests } });
  });
  await page.goto(nodes[0].dashboardLink);
  await page.locator("#requests tr:first-child td:nth-child(4)", { hasText: /[2-9]/ }).waitFor();
  assert.deepEqual(await page.locator("#requests td:first-child").allTextContents(), ["owner of a", "owner of b"]);
});

testPage("a pause names waiting answers, a possible outage during a change of plan, and a failure to store it", async (page) => {
  const node = await findLastStageNode();
  const status = { ...(await node.fetchState()), indispensable_nodes: [] };
  status.members.find(({ name }) => name === node.name).budget_bytes = 1;
  const requests = [{ id: "1", user: "Cy", state: "waiting", elapsed_seconds: 1, output_tokens: 5, tokens_per_second: null }];
  const list = { running_count: 0, waiting_count: 1, tokens_per_second: 0, is_complete: true, requests };
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  await page.route("**/cluster/requests", (route) => route.fulfill({ json: list }));
  const error = { message: "a restart may undo it", code: "command_failed", retryable: false };
  await page.route("**/admin/command", (route) => route.fulfill({ status: 400, json: { error } }));
  await page.goto(node.dashboardLink);
  await clickButton(page, "Pause");
  assert.match(await page.locator("dialog").innerText(), /1 answer, for Cy.*nobody gets an answer/s);
  await clickButton(page, "Pause now");
  await page.locator("#command-result").getByText("A restart may undo it.").waitFor();
});

testPage("a pause warns of an outage unless a standby is listed, also before the leader's assessment", async (page) => {
  const node = await findLastStageNode();
  const status = { ...(await node.fetchState()), indispensable_nodes: [] };
  await page.route("**/cluster/status", (route) => route.fulfill({ json: status }));
  for (const slotCount of [0, 1]) {
    status.coverage = [{ node: node.name, slot_count: slotCount, missing_bytes: 0 }];
    await page.goto("about:blank");
    await page.goto(node.dashboardLink);
    await clickButton(page, "Pause");
    assert.equal(/nobody gets an answer/.test(await page.locator("dialog").innerText()), slotCount === 0);
  }
});

testPage("a pause names whom it interrupts, and is shown as a pause", async (page) => {
  const node = await findLastStageNode();
  await page.goto(node.dashboardLink);
  const chatPage = await startChatAs(page, "Bo");
  await page.locator("#requests").getByText("writing").waitFor();
  const retries = recordRequests(chatPage);
  await clickButton(page, "Pause");
  await page.getByText("Pausing now interrupts 1 answer, for Bo.").waitFor();
  await clickButton(page, "Pause now");

  const row = page.locator("#machines li", { hasText: "this machine" });
  await row.getByText("not in the pool").waitFor();
  await page.reload();
  await page.locator("#local-state").getByText(/free until .*\d:\d\d/).waitFor();
  assert.doesNotMatch(await row.innerText(), /holds/);
  await page.locator("#facts div", { hasText: "Pooled memory300 MB" }).waitFor();
  await page.locator("#plans li:first-child").filter({ hasText: node.name }).getByText("paused").waitFor();

  const countCharacters = async () => (await chatPage.locator(".assistant").textContent()).length;
  const interruptedLength = await countCharacters();
  await waitUntil(async () => (await countCharacters()) > interruptedLength + 50);
  await clickButton(chatPage, "Stop");
  await waitForState(chatPage, "stopped");
  assert.deepEqual(await readMessages(chatPage, ".versions"), []);
  assert.deepEqual(retries, [], "the stream did not continue on the standby chain");

  await clickButton(page, "Resume");
  await page.locator("#facts div", { hasText: "Pooled memory450 MB" }).waitFor();
});

testPage("a handover pauses without an outage, and is not offered where it cannot work", async (page) => {
  const node = await findLastStageNode();
  await waitUntil(async () => (await node.fetchState()).indispensable_nodes.length === 0);
  await page.goto(node.dashboardLink);
  await clickButton(page, "Pause");
  await clickButton(page, "Hand over first");
  await page.locator("#local-state").getByText("paused").waitFor();
  assert.match((await node.fetchState("plans")).at(-1).reason, /draining/);

  const neededNode = await findLastStageNode();
  await page.goto(neededNode.dashboardLink);
  await page.locator("#machines li", { hasText: "this machine" }).getByText("indispensable").waitFor();
  await assert.rejects(neededNode.runCli("pause", "--handover"), /was not paused/);
  await page.locator("#local-state").getByText("available").waitFor();
  await page.getByText("The handover failed, so this machine was not paused:").waitFor();
  await page.locator("#notices:empty").waitFor({ state: "attached" });
  await clickButton(page, "Pause");
  await page.getByText("nobody gets an answer until it resumes").waitFor();
  assert.deepEqual(await page.locator("dialog button").allTextContents(), ["Cancel", "Pause now"]);
});

testPage("a dead stage is marked, and its own dashboard does not look live", async (page) => {
  const node = await findLastStageNode();
  const deadPage = await openTab(page, node.dashboardLink);
  await deadPage.locator("h1").getByText("serving").waitFor();
  node.process.kill("SIGSTOP");
  await deadPage.getByText(/cannot be reached. What you see is from/).waitFor();
  assert.doesNotMatch(await deadPage.locator("#summary").innerText(), /serving/i);
  assert.ok(await deadPage.getByRole("button", { name: "Pause" }).isDisabled());

  await page.goto(nodes.find((other) => other !== node).dashboardLink);
  await page.locator(".stage.dead").getByText(node.name).first().waitFor();
  assert.equal(await page.locator(".stage.serving").count(), 0);

  await page.getByRole("link", { name: "Chat" }).click();
  // The request gets no reply, as while the node waits for the stage.
  await page.route("**/chat/completions", () => {});
  await sendMessage(page, "Hello");
  await page.locator(".answer").getByText("a machine that it needs is off").waitFor();
});

test("reading a model and reloading it are called loading on every node", async () => {
  nodes.forEach((node) => node.process.kill("SIGKILL"));
  const [source, other] = ["source", "other"].map((name) => new ClusterNode(name));
  await source.startProcess("--new", "--memory=600MB");
  await other.startProcess("--memory=0", `--join=${await source.runCli("invite")}`);
  // This model takes minutes to hash, and the process ends long before that.
  const change = assert.rejects(source.runCli("model", "set", "synthetic:studio"));
  const status = await waitUntil(() => other.fetchState().then((status) => status.model_preparation && status));
  assert.match(`${status.state}: ${status.explanation}`, /^loading: source is getting the model/);
  await source.killProcess();
  await change;

  await source.startProcess("--model=synthetic:tiny", "--context=64");
  await waitUntilServing([source]);
  await source.killProcess();
  await source.startProcess();
  const states = new Set();
  await waitUntil(async () => states.add((await source.fetchState()).state).has("serving"));
  assert.ok(states.has("loading") && !states.has("repairing"), [...states].join());
});
