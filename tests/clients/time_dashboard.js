// Times the dashboard of the node at OPENAI_BASE_URL in Chromium. `testbed up` sets that variable; see journal/scale-runs.md.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const LOAD_COUNT = 7;
const WATCH_SECONDS = 20;

const dashboardUrl = new URL("/", process.env.OPENAI_BASE_URL).href;
const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
const page = await browser.newPage();

const loadMilliseconds = [];
for (let index = 0; index < LOAD_COUNT; index++) {
  await page.goto(dashboardUrl, { waitUntil: "commit" });
  const time = await page.waitForFunction(() => document.querySelector("#machines li") && performance.now());
  loadMilliseconds.push(Math.round(await time.jsonValue()));
}
console.log(`ms from navigation to the list of machines: ${loadMilliseconds.join(", ")}`);

const session = await page.context().newCDPSession(page);
await session.send("Performance.enable");
await page.waitForTimeout(1000 * WATCH_SECONDS);
const { metrics } = await session.send("Performance.getMetrics");
const busySeconds = metrics.find(({ name }) => name === "TaskDuration").value;
console.log(`main thread of the open page: ${((100 * busySeconds) / WATCH_SECONDS).toFixed(1)}% busy`);
await browser.close();
