// The investigation of docs/walkthrough.md, on the cluster of `cbb demo`.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";

import { strFromU8, unzipSync } from "fflate";

import { describeClockError, formatClockError } from "../src/core/format.js";
import { parseTime } from "../src/core/time.js";
import {
  assertAccessible,
  assertCanvasDraws,
  clickButton,
  downloadFile,
  getRegion,
  launchBrowser,
  listEventTypes,
  openPage,
  readCanvasColors,
  readCanvasTexts,
  waitForText,
} from "./support/browser.js";
import { TRUST_ROOT, Workspace } from "./support/workspace.js";

/**
 * @import { TestContext } from "node:test"
 * @import { Browser, Page } from "playwright-core"
 */

const ROUTINE_TYPES = ["odometry", "camera", "lidar"];
const TRUE_ORDER = [
  "request_crossing",
  "grant_crossing",
  "accelerate",
  "reverse",
  "obstacle_warning",
  "brake",
  "collision",
  "emergency_stop",
  "halt_zone",
];

/**
 * @param {Page} page
 * @param {string} type
 * @param {"Shift"[]} modifiers
 */
function selectKeyEvent(page, type, ...modifiers) {
  return page.getByRole("list", { name: "Key events" }).getByText(type, { exact: true }).click({ modifiers });
}

/**
 * @param {Page} page
 * @param {string} text
 */
function waitForSelection(page, text) {
  return page.locator(".event-title", { hasText: text }).waitFor();
}

describe("the demo's collision", () => {
  const workspace = new Workspace();
  /** @type {Browser} */
  let browser;
  let demoLink = "";
  before(async () => {
    browser = await launchBrowser();
    demoLink = await workspace.startServer(["demo", "--data-dir", "cluster"]);
  });
  after(() => Promise.all([browser.close(), workspace.cleanUp()]));

  /** @param {TestContext} test */
  async function openCollision(test) {
    const page = await openPage(test, browser, demoLink);
    await getRegion(page, "Recent urgent events")
      .getByRole("link", { name: /collision.*cart-0412.*dock-7/ })
      .click();
    await waitForSelection(page, "collision");
    return page;
  }

  /**
   * Returns the bounds of the clock's error at each event of `robot` in the collision's bundle, in milliseconds.
   * @param {string} robot
   * @returns {{type: string, bounds: [number, number]}[]}
   */
  function listClockErrors(robot) {
    const options = ["--bundle", "cluster/collision.cbb", ...TRUST_ROOT, "--robot", robot, "--format", "json"];
    /** @type {{events: Record<string, string>[]}} */
    const { events } = JSON.parse(workspace.runCommand(["query", ...options]));
    return events
      .filter((event) => event.robot === robot)
      .map(({ type, wall_time: wallTime, earliest, latest }) => ({
        type,
        bounds: [parseTime(wallTime) - parseTime(latest), parseTime(wallTime) - parseTime(earliest)],
      }));
  }

  it("opens from the urgent event with its coverage, proof and key events", async (test) => {
    const page = await openCollision(test);
    await waitForText(page, "Complete: 55 robots covered");
    await clickButton(page, /^Proof verified and witnessed/);
    await waitForText(page, "Independent witnesses saw");
    assert.deepEqual(await listEventTypes(page, "Key events"), TRUE_ORDER);
    await assertAccessible(page);
    await page.emulateMedia({ colorScheme: "dark" });
    await assertAccessible(page);
  });

  it("asks about a zone or a point that is picked on the map", async (test) => {
    const page = await openCollision(test);
    await page.getByRole("link", { name: "Edit question" }).click();
    await clickButton(page, "Remove zone dock-7");
    const form = page.getByRole("form", { name: "Question" });
    const labels = await readCanvasTexts(form);
    await form.locator("canvas").click({ position: labels["aisle-3"] });
    await assertAccessible(page);
    await clickButton(page, "Investigate");
    // The third is the controller, which reports no location.
    await waitForText(page, /^3 selected · 1 of unknown location/);

    await page.getByRole("link", { name: "Edit question" }).click();
    await page.getByLabel("Around a point").check();
    await form.locator("canvas").click({ position: labels["dock-1"] });
    await clickButton(page, "Investigate");
    await waitForText(page, "within 10 m of");
    await waitForText(page, /^1 selected · 1 of unknown location/);
  });

  it("draws the brake after its cause, except by the robots' clocks", async (test) => {
    const page = await openCollision(test);
    const timeline = getRegion(page, "Timeline");
    const markers = await readCanvasTexts(timeline);
    const positions = TRUE_ORDER.map((_, index) => markers[index + 1].x);
    assert.deepEqual(
      positions,
      positions.toSorted((left, right) => left - right),
    );
    await page.getByLabel("Robot clocks").check();
    const texts = await readCanvasTexts(timeline);
    const { 4: reverse, 6: brake } = texts;
    assert.ok(brake.x < reverse.x);
    // The width of the bounds follows the round trip of the cart's anchor, and so the machine's load.
    const clockErrors = listClockErrors("cart-0412");
    assert.deepEqual(
      clockErrors.filter(({ bounds: [min, max] }) => !(min <= -1700 && max >= -1700)),
      [],
    );
    assert.deepEqual(
      [formatClockError([-1790, -1690]), describeClockError([-1790, -1690])],
      ["−1.7 s", "1.7 s behind"],
    );
    assert.ok(
      clockErrors.some(({ bounds }) => formatClockError(bounds) in texts),
      `bounds: ${clockErrors[0].bounds}; drawn: ${Object.keys(texts).join(" | ")}`,
    );

    await timeline.locator("canvas").click({ position: brake });
    await waitForText(page, '"distance_m": 1.9');
    const [brakeError] = clockErrors.filter(({ type }) => type === "brake");
    assert.ok(brakeError.bounds[1] < 0, `bounds: ${brakeError.bounds}`);
    await waitForText(page, describeClockError(brakeError.bounds));
    assert.deepEqual(await listEventTypes(page, "Reacted to"), ["reverse", "obstacle_warning"]);
    const ancestors = (await listEventTypes(page, "What led to it")).filter((type) => !ROUTINE_TYPES.includes(type));
    assert.deepEqual(ancestors.reverse(), TRUE_ORDER.slice(0, 5));
    await page.getByLabel("Hex").check();
    await waitForText(page, "7b 22 64 69 73 74 61 6e");
  });

  it("replays the map on the timeline's scrubber", async (test) => {
    const page = await openCollision(test);
    const readCartX = async () => (await readCanvasTexts(getRegion(page, "Map replay")))["cart-0412"].x;
    const collisionX = await readCartX();
    await page.getByLabel("Replay time", { exact: true }).fill("100");
    assert.ok((await readCartX()) < collisionX - 50);
    await page.getByLabel("Replay speed").selectOption("20");
    await clickButton(page, "Play");
    await page.getByRole("button", { name: "Play" }).waitFor();
    assert.equal(await page.getByLabel("Replay time", { exact: true }).inputValue(), "1000");
  });

  it("shows the cart's camera and lidar before the collision, and its distance to the forklift", async (test) => {
    const page = await openCollision(test);
    const camera = page.getByRole("group", { name: "cart-0412 camera" });
    await camera.getByRole("img", { name: "Image of 160 × 100 pixels, rgb8" }).waitFor();
    await page.getByRole("img", { name: "Laser scan with its nearest return at 0.33 m" }).waitFor();
    // The forklift is yellow.
    const countYellowPixels = async () =>
      (await readCanvasColors(camera)).filter(([red, , blue]) => red > blue + 80).length;
    const collisionCount = await countYellowPixels();
    const collisionTime = await camera.locator(".hint").innerText();
    await selectKeyEvent(page, "request_crossing");
    await camera.locator(".hint", { hasNotText: collisionTime }).waitFor();
    const earlierCount = await countYellowPixels();
    assert.ok(earlierCount > 0 && collisionCount > 4 * earlierCount, `${earlierCount} and ${collisionCount}`);

    await page.getByLabel("What to show").selectOption("Distance to forklift-07");
    await clickButton(page, "Show");
    await waitForText(page, "6.462 m · from 0.781 to");
  });

  it("proves an order by hashes, or says that only time gives one", async (test) => {
    const page = await openCollision(test);
    await selectKeyEvent(page, "reverse", "Shift");
    await waitForText(page, "reverse of forklift-07 happened before collision of cart-0412");
    await waitForText(page, "The robots' own clocks say the opposite");
    assert.deepEqual(await listEventTypes(page, "Hash path"), ["reverse", "brake", "collision"]);
    await downloadFile(page, "Download this proof", workspace.getPath("path.cbb"));
    assert.match(workspace.runCommand(["verify", "path.cbb", ...TRUST_ROOT]), /\(reverse\) happened before/);

    await selectKeyEvent(page, "reverse");
    await selectKeyEvent(page, "grant_crossing", "Shift");
    await waitForText(page, "grant_crossing of controller was earlier than reverse of forklift-07");

    const proofPage = await openPage(test, browser, await workspace.startServer(["view", "path.cbb", ...TRUST_ROOT]));
    assert.deepEqual(await listEventTypes(proofPage, "Key events"), ["reverse", "brake", "collision"]);
    await assertCanvasDraws(getRegion(proofPage, "Timeline"), ["forklift-07", "cart-0412", "1", "2", "3"]);
    assert.equal(await proofPage.getByText("Complete").count(), 0);
    await clickButton(proofPage, "Export…");
    assert.match(await downloadFile(proofPage, "CSV", workspace.getPath("path.csv")), /^path-2\d{3}-.*\d\.csv$/);
    await waitForText(proofPage, "a path has no coverage");
  });

  it("works with the keyboard alone", async (test) => {
    const page = await openCollision(test);
    await page.keyboard.press("k");
    await waitForSelection(page, "brake");
    await getRegion(page, "Timeline").locator("canvas").focus();
    await page.keyboard.press("ArrowRight");
    await waitForSelection(page, "odometry");
    await page.keyboard.press("p");
    assert.deepEqual(await listEventTypes(page, "Key events"), TRUE_ORDER.toSpliced(6, 0, "odometry"));
    // Two robots' odometry of one instant is connected by no citation, and its bounds overlap.
    for (const key of ["k", "k", "k", "ArrowLeft", "ArrowLeft", "c", "ArrowDown"]) await page.keyboard.press(key);
    await waitForText(page, "Either odometry of forklift-07 or odometry of cart-0233 may have come first");
    for (const key of ["Escape", "Escape"]) await page.keyboard.press(key);
    await waitForText(page, "No event selected");
  });

  it("searches by JSON field and by text", async (test) => {
    const page = await openCollision(test);
    await page.getByRole("radio", { name: "Search" }).check();
    await page.getByLabel("JSON field").fill("crossing_granted=false");
    await page.keyboard.press("Enter");
    assert.deepEqual(await listEventTypes(page, "Matches"), ["reverse"]);
    await page.getByLabel("JSON field").clear();
    await page.getByLabel("Payload text").fill('"X7"');
    await page.getByLabel("Period").selectOption("day");
    await clickButton(page, "Find events");
    assert.deepEqual(await listEventTypes(page, "Matches"), ["request_crossing", "grant_crossing", "obstacle_warning"]);
  });

  it("restores a view from its link, which holds no credential", async (test) => {
    const page = await openCollision(test);
    await selectKeyEvent(page, "brake", "Shift");
    await page.getByLabel("Robot clocks").check();
    await clickButton(page, "Zoom in");
    const map = getRegion(page, "Map replay");
    for (const key of ["+", "+", "ArrowLeft"]) await map.locator("canvas").press(key);
    await clickButton(page, "Copy link");
    await waitForText(page, "Copied the link");
    const link = await page.evaluate(() => navigator.clipboard.readText());
    const expectedTexts = Object.keys(await readCanvasTexts(getRegion(page, "Timeline")));

    const secondTab = await page.context().newPage();
    await secondTab.goto(link);
    await waitForText(secondTab, "brake of cart-0412 happened before collision of cart-0412");
    await assertCanvasDraws(getRegion(secondTab, "Timeline"), expectedTexts);
    const readCartPosition = async (/** @type {Page} */ tab) =>
      (await readCanvasTexts(getRegion(tab, "Map replay")))["cart-0412"];
    const [expected, actual] = [await readCartPosition(page), await readCartPosition(secondTab)];
    assert.ok(Math.hypot(actual.x - expected.x, actual.y - expected.y) < 1, JSON.stringify([actual, expected]));
    await waitForText(await openPage(test, browser, link), "API token");
  });

  it("places a hold with one click", async (test) => {
    const page = await openCollision(test);
    await clickButton(page, "Place a hold");
    await waitForText(page, "On hold");
    const { holds } = JSON.parse(workspace.runCommand(["hold", "list", "--format", "json"]));
    assert.deepEqual(holds[0].selection.zones, ["dock-7"]);
    await page.reload();
    await waitForText(page, `On hold: ${holds[0].name}`);
  });

  it("exports a report that states the hash of a bundle that verifies", async (test) => {
    const page = await openCollision(test);
    await clickButton(page, "Export…");
    await assertAccessible(page);
    await page.getByLabel("Title").fill("Collision at dock 7");
    await downloadFile(page, "Download report", workspace.getPath("report.zip"));
    const files = unzipSync(readFileSync(workspace.getPath("report.zip")));
    const report = strFromU8(files["report.html"]);
    const bundleHash = createHash("sha256").update(files["incident.cbb"]).digest("hex");
    for (const expected of [
      "Collision at dock 7",
      "The record is complete",
      bundleHash,
      "cbb verify",
      "<svg",
      "The other party is <strong>forklift-07</strong>",
      "Speed in m/s",
      "cart-0412 to forklift-07",
      ...TRUE_ORDER,
    ]) {
      assert.ok(report.includes(expected), expected);
    }
    assert.match(
      report,
      /What led to it.*reverse.*obstacle_warning.*brake, in reaction to 4, in reaction to 5.*Question/s,
    );
    assert.doesNotMatch(report, /<script|src=(?!"data:image\/)|href=|url\(/);
    writeFileSync(workspace.getPath("incident.cbb"), files["incident.cbb"]);
    await downloadFile(page, "Download bundle", workspace.getPath("bundle.cbb"));
    for (const bundle of ["incident.cbb", "bundle.cbb"]) workspace.runCommand(["verify", bundle, ...TRUST_ROOT]);

    for (const [format, expectedStart] of [
      ["Parquet", "PAR1"],
      ["MCAP", "\x89MCAP"],
      ["Perfetto", "{"],
    ]) {
      await downloadFile(page, format, workspace.getPath("events"));
      assert.ok(readFileSync(workspace.getPath("events"), "latin1").startsWith(expectedStart), format);
    }
  });

  it("lists the fleet with each robot's clock error", async (test) => {
    const page = await openPage(test, browser, demoLink);
    await page.getByRole("link", { name: "Fleet" }).click();
    await page.getByLabel("Filter by name").fill("0412");
    await page.getByRole("row", { name: /cart-0412 .*online .* ago .* −1.7 s none/ }).waitFor();
    await assertAccessible(page);
    await page.getByRole("link", { name: "cart-0412" }).click();
    await waitForText(page, "only cart-0412");
  });

  it("opens the bundle in the same page with `cbb view`", async (test) => {
    const link = await workspace.startServer([
      "view",
      "cluster/collision.cbb",
      ...TRUST_ROOT,
      "--config",
      "absent.toml",
    ]);
    const page = await openPage(test, browser, link);
    await waitForText(page, "Checked on this machine against your trust root");
    assert.deepEqual(await listEventTypes(page, "Key events"), TRUE_ORDER);
    await selectKeyEvent(page, "reverse");
    await selectKeyEvent(page, "brake", "Shift");
    await waitForText(page, "Proven by hashes");
    await page.getByRole("radio", { name: "Search" }).check();
    await page.getByLabel("Payload text").fill("bumper");
    await page.keyboard.press("Enter");
    assert.deepEqual(await listEventTypes(page, "Matches"), ["collision", "emergency_stop"]);
    await clickButton(page, "Export…");
    await downloadFile(page, "Download report", workspace.getPath("offline.zip"));
    assert.deepEqual(Object.keys(unzipSync(readFileSync(workspace.getPath("offline.zip")))), [
      "report.html",
      "collision.cbb",
    ]);

    assert.equal(new URL(link).hostname, "127.0.0.1");
    assert.equal((await fetch(new URL("/v1/export", link), { method: "POST" })).status, 401);
  });

  it("writes the report on the command line, and only of an authentic bundle", () => {
    const options = [...TRUST_ROOT, "--output", "report.html"];
    workspace.runCommand(["report", "cluster/collision.cbb", ...options]);
    assert.match(readFileSync(workspace.getPath("report.html"), "utf8"), /Cites event 4, reverse/);
    assert.throws(
      () => workspace.runCommand(["report", "cluster/collision.cbb", ...options, "--event", "cart-0412:999999"]),
      { status: 2 },
    );
    assert.throws(
      () => workspace.runCommand(["report", "cluster/collision.cbb", ...TRUST_ROOT, "-o", "cluster/collision.cbb"]),
      /overwrite/,
    );
    assert.throws(() => workspace.runCommand(["report", "cluster/tampered.cbb", ...options]), /NOT authentic/);
    assert.throws(() => workspace.runCommand(["view", "cluster/tampered.cbb", ...TRUST_ROOT]), /NOT authentic/);
  });
});
