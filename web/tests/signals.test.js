// Images, laser scans and plots.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";

import {
  assertAccessible,
  assertCanvasDraws,
  clickButton,
  getRegion,
  readCanvasColors,
  waitForText,
} from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";
import { TRUST_ROOT } from "./support/workspace.js";

/** @import { Page } from "playwright-core" */

/** One red pixel. */
const PNG = Buffer.from(
  "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAIAAACQd1PeAAAADElEQVR4nGP4z8AAAAMBAQDJ/pLvAAAAAElFTkSuQmCC",
  "base64",
);
const SCHEMAS = {
  raw: ["Image", "uint32 height\nuint32 width\nstring encoding\nuint8 is_bigendian\nuint32 step\nuint8[] data"],
  compressed: ["CompressedImage", "string format\nuint8[] data"],
  scan: [
    "LaserScan",
    "float32 angle_min\nfloat32 angle_increment\nfloat32 range_min\nfloat32 range_max\nfloat32[] ranges",
  ],
};

/** @param {number[]} values */
const encodeIntegers = (...values) => Buffer.from(Uint32Array.from(values).buffer);
/** @param {number[]} values */
const encodeFloats = (...values) => Buffer.from(Float32Array.from(values).buffer);
/** @param {Buffer} bytes */
const addLength = (bytes) => Buffer.concat([encodeIntegers(bytes.length), bytes]);

/**
 * Returns an event with a ROS 1 message.
 * @param {string} type
 * @param {Buffer[]} fields
 */
function createEvent(type, ...fields) {
  return { type, payload_base64: Buffer.concat(fields).toString("base64") };
}

/**
 * @param {string} encoding
 * @param {number[]} sizes The height, the width and the step.
 * @param {Buffer} data
 */
function createImage(encoding, [height, width, step], data) {
  const name = addLength(Buffer.from(encoding));
  return createEvent("raw", encodeIntegers(height, width), name, Buffer.of(0), encodeIntegers(step), addLength(data));
}

/** @param {number} range That of the only valid beam. */
function createScan(range) {
  return createEvent(
    "scan",
    encodeFloats(0, 0.5, 0.1, 10),
    encodeIntegers(4),
    encodeFloats(range, Infinity, 0.01, NaN),
  );
}

/**
 * @param {Page} page
 * @param {string} source
 * @param {string} [path]
 */
async function showSignal(page, source, path) {
  await page.getByLabel("What to show").selectOption(source);
  if (path) await page.getByLabel("Field to plot").fill(path);
  await clickButton(page, "Show");
}

describe("the sensor panel", () => {
  const { workspace, startTime, createSite, openSite, openUrl } = setUpCluster();
  /** @type {Record<string, string>} The reference of each event of `cart`. */
  let references = {};
  before(() => {
    createSite("plant", ["cart", "lift"]);
    const schemas = Object.entries(SCHEMAS).map(([type, [name, text]]) => {
      const schema = { name: `sensor_msgs/${name}`, encoding: "ros1msg", data_base64: btoa(text) };
      return { type: `cbb.schema:${type}`, retained: true, payload: { message_encoding: "ros1", schema } };
    });
    const events = {
      first: { type: "motor", payload: { phase: { current: 1.5 }, state: "on" }, pose: { x: 0, y: 0, heading: 0 } },
      // Each row has one byte of padding.
      color: createImage("bgr8", [2, 1, 4], Buffer.of(255, 0, 0, 9, 0, 255, 0, 9)),
      depth: createImage("32FC1", [2, 1, 4], encodeFloats(NaN, 7)),
      short: createImage("rgb8", [60_000, 60_000, 180_000], Buffer.of(1, 2, 3)),
      compressed: createEvent("compressed", addLength(Buffer.from("png")), addLength(PNG)),
      file: createEvent("photo", PNG),
      far: createScan(4),
      near: createScan(1.25),
      text: { type: "motor", payload: { phase: { current: "unknown" } } },
      last: { type: "motor", payload: { phase: { current: 12 } }, pose: { x: 3, y: 0, heading: 0 } },
    };
    workspace.recordEvents("lift", [{ type: "park", pose: { x: 6, y: 4, heading: 0 } }]);
    const receipts = workspace.recordEvents("cart", [...schemas, ...Object.values(events)]).slice(schemas.length);
    references = Object.fromEntries(
      Object.keys(events).map((name, index) => [name, `cart:${receipts[index].sequence}`]),
    );
  });

  /**
   * @param {import("node:test").TestContext} test
   * @param {string} name Of the selected event.
   * @param {string[]} signal
   */
  const openAt = (test, name, ...signal) =>
    openSite(test, "plant", { event: references[name], show: JSON.stringify(signal) });

  it("draws the image at the replay's time, in each encoding", async (test) => {
    const cases = /** @type {const} */ ([
      ["color", "raw", "1 × 2 pixels, bgr8", [0, 0, 255], [0, 255, 0]],
      ["depth", "raw", "1 × 2 pixels, 32FC1", [0, 0, 0], [255, 255, 255]],
      ["compressed", "compressed", "1 × 1 pixels, png", [255, 0, 0], [255, 0, 0]],
      ["file", "photo", "1 × 1 pixels, PNG", [255, 0, 0], [255, 0, 0]],
    ]);
    for (const [name, type, description, ...expectedColors] of cases) {
      const page = await openAt(test, name, "sensor", "cart", type);
      for (const region of [getRegion(page, "Sensors and plots"), getRegion(page, "Inspector")]) {
        await region.getByRole("img", { name: `Image of ${description}` }).waitFor();
        const colors = await readCanvasColors(region);
        assert.deepEqual([colors[0], colors.at(-1)], expectedColors);
      }
    }
  });

  it("refuses an image whose sizes exceed its data, and shows none before the first", async (test) => {
    const page = await openAt(test, "short", "sensor", "cart", "raw");
    await page.getByRole("img", { name: "Not decoded: the data do not fit width=60000" }).waitFor();
    await page.getByLabel("Replay time", { exact: true }).fill("0");
    await page.getByRole("img", { name: "No reading by this time" }).waitFor();
  });

  it("draws only the valid returns of a scan, and follows the selection", async (test) => {
    const page = await openAt(test, "far", "sensor", "cart", "scan");
    const panel = getRegion(page, "Sensors and plots");
    await panel.getByRole("img", { name: "nearest return at 4.00 m" }).waitFor();
    await getRegion(page, "Timeline").locator("canvas").press("ArrowRight");
    await panel.getByRole("img", { name: "nearest return at 1.25 m" }).waitFor();
    await assertAccessible(page);
  });

  it("plots JSON and ROS fields and a distance, also from a bundle, and keeps them in the link", async (test) => {
    const selection = ["--site", "plant", "--from", startTime, "--to", new Date().toISOString()];
    workspace.runCommand(["export", ...selection, "--output", "plant.cbb"]);
    const bundlePage = await openUrl(test, await workspace.startServer(["view", "plant.cbb", ...TRUST_ROOT]));
    for (const page of [await openSite(test, "plant"), bundlePage]) {
      await page.getByLabel("Replay time", { exact: true }).fill("1000");
      await page.getByLabel("Robot to show").selectOption("cart");
      await page.getByLabel("What to show").selectOption("motor");
      await page.locator('#numeric-paths option[value="phase.current"]').waitFor({ state: "attached" });
      await showSignal(page, "motor", "phase.current");
      await showSignal(page, "scan", "ranges.0");
      await showSignal(page, "Distance to lift");
      await showSignal(page, "motor", "curent");
      await waitForText(page, "found this field in none");
      await clickButton(page, "Remove cart motor curent");
      await page.waitForURL((url) => url.hash.includes("distance") && !url.hash.includes("curent"));
      await page.reload();
      for (const text of ["12 · from 1.5 to 12", "1.25 · from 1.25 to 4", "5 m · from 5 to 7.211 m"])
        await waitForText(page, text);
      assert.equal(await getRegion(page, "Sensors and plots").getByRole("img", { name: "Plot of" }).count(), 3);
      await assertAccessible(page);
    }
  });

  it("starts with the cameras that have no schema, and with the robot of an urgent event", async (test) => {
    createSite("dock", ["tug", "van"]);
    workspace.recordEvents("tug", [createEvent("photo", PNG), { type: "reverse", payload: "slowly" }]);
    const events = [createEvent("frame", PNG), { type: "collision", urgent: true }];
    workspace.recordEvents("van", events, "--defer-type", "frame", "--defer-for", "1h");
    const panel = getRegion(await openSite(test, "dock"), "Sensors and plots");
    await panel.getByRole("group", { name: "tug photo" }).waitFor();
    assert.deepEqual(await panel.getByRole("heading", { level: 3 }).allInnerTexts(), ["van frame", "tug photo"]);
  });

  it("names a deferred frame, and captures it", async (test) => {
    createSite("yard", ["crane"]);
    workspace.recordEvents("crane", [createEvent("photo", PNG)], "--defer-type", "photo", "--defer-for", "1h");
    workspace.startAgent("crane");
    const page = await openSite(test, "yard", { show: JSON.stringify(["sensor", "crane", "photo"]) });
    const view = page.getByRole("group", { name: "crane photo" });
    await view.getByRole("img", { name: "Deferred" }).waitFor();
    await assertCanvasDraws(view, ["Deferred: on the robot, or gone"]);
    const isOnline = () => workspace.runCommand(["robot", "list", "--site", "yard"]).includes("online");
    while (!isOnline()) await page.waitForTimeout(100);
    await clickButton(view, "Capture");
    await view.getByRole("img", { name: "Image of 1 × 1 pixels" }).waitFor();
  });
});
