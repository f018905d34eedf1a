// Chromium, and the checks that every page test makes. SCREENSHOT_DIRECTORY keeps each test's last view.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

/** @import {BrowserContextOptions, Page} from "playwright-core" */

export const MARKUP = "<img src=x onerror=alert(1)>";
/** @type {[string, BrowserContextOptions][]} */
export const DEVICES = [
  ["a desktop", {}],
  ["a phone", { viewport: { width: 360, height: 740 }, hasTouch: true, colorScheme: "dark" }],
];
/** Exists only inside the network namespaces of sharing.test.js. */
export const TEST_SUBNET = "10.78.0.";

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--no-proxy-server"],
});
after(() => browser.close());

/**
 * The test also fails on a script error, an alert, a request to another host or a page wider than its window.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} usePage
 * @param {BrowserContextOptions} contextOptions
 * @returns {void}
 */
export function testPage(name, usePage, contextOptions = {}) {
  test(name, async () => {
    const context = await browser.newContext(contextOptions);
    // A page at a shared address is not a secure context, and lacks these.
    await context.addInitScript(() => [delete Navigator.prototype.clipboard, delete Navigator.prototype.locks, delete Crypto.prototype.randomUUID]);
    const problems = [];
    context.on("weberror", (error) => problems.push(error.error().stack));
    context.on("console", (message) => /Content Security/.test(message.text()) && problems.push(message.text()));
    context.on("request", (request) => {
      const { hostname } = new URL(request.url());
      if (hostname !== "127.0.0.1" && !hostname.startsWith(TEST_SUBNET)) problems.push(request.url());
    });
    context.on("dialog", (dialog) => {
      if (dialog.type() === "alert") problems.push(dialog.message());
      dialog.accept();
    });
    const page = await context.newPage();
    try {
      await usePage(page);
      assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
      assert.equal(await page.locator("main img:not(.preview)").count(), 0);
      assert.deepEqual(problems, []);
    } finally {
      const directory = process.env.SCREENSHOT_DIRECTORY;
      if (directory) await page.screenshot({ path: `${directory}/${name.replaceAll(/\W+/g, "-")}.png`, fullPage: true });
      await context.close();
    }
  });
}

/**
 * @param {Page} page
 * @param {string} url
 * @returns {Promise<Page>} Another tab of the same browser profile.
 */
export async function openTab(page, url) {
  const tab = await page.context().newPage();
  await tab.goto(url);
  return tab;
}
