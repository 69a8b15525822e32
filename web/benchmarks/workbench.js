// Measures the page on a real cluster with 180,000 and 1,800,000 events. It needs `cbb` and `chromium` on PATH.

import { fileURLToPath } from "node:url";

import { clickButton, getRegion, launchBrowser, VIEWPORT, waitForText } from "../tests/support/browser.js";
import { Workspace } from "../tests/support/workspace.js";

/** @import { Browser, Page } from "playwright-core" */

const SCENARIO_PATH = fileURLToPath(new URL("../../scenarios/workbench.toml", import.meta.url));
const RUN_COUNT = 3;
const FRAME_COUNT = 240;
/** The first window starts this long before the simulation does, inside its history. */
const HISTORY_MS = 275_000;
/** 100 Mbit/s with a round trip of 40 ms. */
const REMOTE_LINK = { offline: false, latency: 40, downloadThroughput: 12_500_000, uploadThroughput: 12_500_000 };
/** Each window's length, and the link that Chromium emulates for it. */
const CASES = [
  { durationMs: 25_000, link: null },
  { durationMs: 25_000, link: REMOTE_LINK },
  { durationMs: 250_000, link: null },
];

/** @param {number[]} values */
function summarizeValues(values) {
  const sorted = values.toSorted((left, right) => left - right);
  const getPercentile = (/** @type {number} */ fraction) => sorted[Math.ceil(fraction * sorted.length) - 1].toFixed(1);
  return `median ${getPercentile(0.5)}, p99 ${getPercentile(0.99)}, max ${getPercentile(1)}`;
}

/** Runs in the page: marks the frame after the first one that has the timeline. */
function markFirstPicture() {
  const observer = new MutationObserver(() => {
    if (!document.querySelector(".timeline canvas")) return;
    observer.disconnect();
    requestAnimationFrame(() => requestAnimationFrame(() => performance.mark("first-picture")));
  });
  observer.observe(document, { childList: true, subtree: true });
}

/**
 * Zooms from the whole window to a 500th of it and back while panning, one step per frame, and
 * returns the time between frames.
 * @param {Page} page
 */
async function measureFrames(page) {
  await clickButton(page, "Fit all");
  return getRegion(page, "Timeline")
    .locator("canvas")
    .evaluate(async (canvas, frameCount) => {
      /** @type {number[]} */
      const times = [];
      for (let frame = 0; frame <= frameCount; frame++) {
        const direction = frame < frameCount / 2 ? -1 : 1;
        canvas.dispatchEvent(new WheelEvent("wheel", { ctrlKey: true, deltaY: 6.3 * direction, clientX: 600 }));
        canvas.dispatchEvent(new WheelEvent("wheel", { deltaX: 3 * direction }));
        times.push(await new Promise(requestAnimationFrame));
      }
      return times.slice(1).map((time, index) => time - times[index]);
    }, FRAME_COUNT);
}

/**
 * Loads `url` in a new profile, so that nothing is cached.
 * @param {Browser} browser
 * @param {string} url
 * @param {typeof REMOTE_LINK | null} link
 * @returns {Promise<Record<string, number[]>>}
 */
async function measureRun(browser, url, link) {
  const page = await browser.newPage({ viewport: VIEWPORT });
  await page.addInitScript(markFirstPicture);
  if (link) {
    const session = await page.context().newCDPSession(page);
    await session.send("Network.enable");
    await session.send("Network.emulateNetworkConditions", link);
  }
  await page.goto(url);
  await waitForText(page, /Proof (verified|not checked)/).catch(async () => {
    throw new Error(`no proof: ${(await page.locator("main").innerText()).slice(0, 500)}`);
  });
  const eventCount = /([\d,]+) events/.exec(await getRegion(page, "Coverage").innerText())?.[1].replaceAll(",", "");
  await page.keyboard.press("j");
  await page.getByRole("list", { name: "What led to it" }).waitFor();
  const causalFrames = await measureFrames(page);
  await page.getByLabel("Robot clocks").check();
  const robotFrames = await measureFrames(page);
  await page
    .getByRole("list", { name: "Key events" })
    .getByRole("button")
    .last()
    .click({ modifiers: ["Shift"] });
  await page.locator(".relation").waitFor();
  const timings = await page.evaluate(() => {
    const resources = /** @type {PerformanceResourceTiming[]} */ (performance.getEntriesByType("resource"));
    const listRequests = (/** @type {string} */ route) => resources.filter(({ name }) => name.includes(`/v1/${route}`));
    const [verification] = listRequests("verify");
    const [details, ancestors, relation] = listRequests("explain");
    return {
      "first picture (ms)": [performance.getEntriesByName("first-picture")[0].startTime],
      "timeline request starts (ms)": [listRequests("timeline")[0].startTime],
      "timeline request (ms)": [listRequests("timeline")[0].duration],
      "timeline size (MB)": [listRequests("timeline")[0].encodedBodySize / 1e6],
      [verification.responseStatus === 200 ? "proof check (ms)" : "proof check refused (ms)"]: [verification.duration],
      "event (ms)": [details.duration],
      "ancestors (ms)": [ancestors.duration],
      "relation (ms)": [relation.duration],
    };
  });
  await page.close();
  return { events: [Number(eventCount)], ...timings, "frame interval (ms)": [...causalFrames, ...robotFrames] };
}

const [workspace, browser] = [new Workspace(), await launchBrowser()];
try {
  const pageUrl = workspace.startCluster();
  const [token, startTime] = [workspace.createToken("investigator"), Date.now() - HISTORY_MS];
  workspace.runCommand(["sim", SCENARIO_PATH, "--report", "report.json"]);
  for (const { durationMs, link } of CASES) {
    /** @type {Record<string, number[]>[]} */
    const runs = [];
    for (let runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      const [from, to] = [0, durationMs].map((offset) => new Date(startTime + 5000 * runIndex + offset).toISOString());
      runs.push(
        await measureRun(
          browser,
          `${pageUrl}#/incident?${new URLSearchParams({ site: "plant", from, to, token })}`,
          link,
        ),
      );
    }
    console.log(`Window of ${durationMs / 1000} s, ${link ? "100 Mbit/s and 40 ms" : "loopback"}`);
    for (const name of Object.keys(runs[0]))
      console.log(`  ${name}: ${summarizeValues(runs.flatMap((run) => run[name]))}`);
    /** @type {{nodes: {details: {peak_rss_bytes: number}}[]}} */
    const { nodes } = JSON.parse(workspace.runCommand(["status", "--format", "json"]));
    console.log(
      `  node peak memory (MB): ${summarizeValues(nodes.map(({ details }) => details.peak_rss_bytes / 1e6))}`,
    );
  }
} finally {
  await Promise.all([browser.close(), workspace.cleanUp()]);
}
