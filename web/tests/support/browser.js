// Drives the `chromium` on PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";

import axe from "axe-core";
import { chromium } from "playwright-core";

/**
 * @import { TestContext } from "node:test"
 * @import { Browser, Locator, Page } from "playwright-core"
 */

/** Ends a hung test; long enough for a loaded machine. */
const TIMEOUT_MS = 120_000;
export const VIEWPORT = { width: 1440, height: 900 };

export function launchBrowser() {
  return chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
}

/**
 * Opens `url` in a new profile. The test fails on an uncaught exception, a violation of the
 * Content-Security-Policy, or a request to another origin.
 * @param {TestContext} test
 * @param {Browser} browser
 * @param {string} url
 */
export async function openPage(test, browser, url) {
  const permissions = ["clipboard-read", "clipboard-write"];
  // The page must show the site's time, whatever the browser's zone.
  const context = await browser.newContext({ viewport: VIEWPORT, permissions, timezoneId: "Pacific/Auckland" });
  context.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const problems = [];
  context.on("weberror", (error) => problems.push(String(error.error().stack)));
  context.on(
    "console",
    (message) => /Content.Security.Policy|Trusted/i.test(message.text()) && problems.push(message.text()),
  );
  context.on(
    "request",
    (request) => new URL(request.url()).origin !== new URL(url).origin && problems.push(request.url()),
  );
  test.after(async () => {
    await context.close();
    assert.deepEqual(problems, []);
  });
  const page = await context.newPage();
  await page.goto(url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} name
 */
export function getRegion(page, name) {
  return page.getByRole("region", { name, exact: true });
}

/**
 * @param {Page | Locator} scope
 * @param {string | RegExp} name
 */
export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {Page | Locator} scope
 * @param {string | RegExp} text
 */
export function waitForText(scope, text) {
  return scope.getByText(text).filter({ visible: true }).first().waitFor();
}

/**
 * Returns the event types in the list called `name`, once it is shown.
 * @param {Page} page
 * @param {string} name
 */
export async function listEventTypes(page, name) {
  const list = page.getByRole("list", { name, exact: true });
  await list.waitFor();
  return list.locator("strong").filter({ visible: true }).allTextContents();
}

/**
 * Clicks the button called `name`, saves the download as `path`, and returns its suggested name.
 * @param {Page} page
 * @param {string} name
 * @param {string} path
 */
export async function downloadFile(page, name, path) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, name)]);
  await download.saveAs(path);
  return download.suggestedFilename();
}

/**
 * Repaints the canvas inside `scope`, and returns each text that it draws with its position.
 * @param {Locator} scope
 */
export function readCanvasTexts(scope) {
  return scope.locator("canvas").evaluate(async (/** @type {HTMLCanvasElement} */ canvas) => {
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const waitForFrame = () => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
    /** @type {Record<string, {x: number, y: number}>} */
    const texts = {};
    canvas.style.maxWidth = "0";
    await waitForFrame();
    context.fillText = (text, x, y) => {
      texts[text] = { x, y };
      CanvasRenderingContext2D.prototype.fillText.call(context, text, x, y);
    };
    canvas.style.maxWidth = "";
    await waitForFrame();
    return texts;
  });
}

/**
 * Returns the red, green and blue of each opaque pixel of the canvas inside `scope`, row by row, after its next paint.
 * @param {Locator} scope
 */
export function readCanvasColors(scope) {
  return scope.locator("canvas").evaluate(async (/** @type {HTMLCanvasElement} */ canvas) => {
    await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const { data } = context.getImageData(0, 0, canvas.width, canvas.height);
    const pixels = Array.from({ length: data.length / 4 }, (_, index) => [...data.subarray(4 * index, 4 * index + 4)]);
    return pixels.filter((pixel) => pixel.pop() === 255);
  });
}

/**
 * Asserts that the canvas inside `scope` draws each of `expectedTexts`.
 * @param {Locator} scope
 * @param {string[]} expectedTexts
 */
export async function assertCanvasDraws(scope, expectedTexts) {
  const texts = Object.keys(await readCanvasTexts(scope));
  assert.deepEqual(
    expectedTexts.filter((text) => !texts.includes(text)),
    [],
    `drawn: ${texts.join(" | ")}`,
  );
}

/**
 * Asserts that axe finds no violation of WCAG 2.1 AA.
 * @param {Page} page
 */
export async function assertAccessible(page) {
  await page.evaluate(axe.source);
  /** @type {axe.AxeResults} */
  const { violations } = await page.evaluate('axe.run({ runOnly: ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa"] })');
  assert.deepEqual(
    violations.map(({ id, nodes }) => `${id}: ${nodes[0].html}`),
    [],
  );
}
