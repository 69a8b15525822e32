// Where the page and the report draw each robot.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { describe, it } from "node:test";

import { getRegion, readCanvasTexts, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";

/** @import { Page } from "playwright-core" */

/**
 * @param {string} type
 * @param {number} x
 */
function createEvent(type, x) {
  return { type, pose: { x, y: 0, heading: 0 } };
}

/**
 * Returns the map's labels of `robot` once an event is selected.
 * @param {Page} page
 * @param {string} robot
 */
async function listLabels(page, robot) {
  await waitForText(page, "What led to it");
  return Object.keys(await readCanvasTexts(getRegion(page, "Map replay"))).filter((text) => text.startsWith(robot));
}

describe("the map", () => {
  const { workspace, createSite, openSite, downloadReport } = setUpCluster();

  it("shows no pose as current if the question can omit a later one", async (test) => {
    createSite("filtered", ["lift", "cart"]);
    const [{ token }] = workspace.recordEvents("lift", [createEvent("reverse", 0), createEvent("odometry", 2)]);
    const [{ sequence }] = workspace.recordEvents("cart", [{ ...createEvent("reverse", 5), citations: [token] }]);
    const event = `cart:${sequence}`;
    for (const filter of /** @type {Record<string, string>[]} */ ([{ robot: "cart" }, { type: "reverse" }])) {
      const page = await openSite(test, "filtered", { event, ...filter });
      assert.match(String(await listLabels(page, "lift")), /^lift \(.* ago\)$/);
      assert.deepEqual(await listLabels(page, "cart"), ["cart"]);
      assert.deepEqual(await listLabels(page, "Hollow"), ["Hollow: the question can omit later positions"]);
    }
    const unfiltered = await openSite(test, "filtered", { event });
    assert.deepEqual(await listLabels(unfiltered, "Hollow: the question"), []);
    assert.match(await downloadReport(await openSite(test, "filtered", { type: "reverse" })), /omits the poses/);
  });

  it("draws a revoked robot once, and marks its pose", async (test) => {
    createSite("theft", ["stolen"]);
    workspace.recordEvents("stolen", [createEvent("before", 0)]);
    const [{ sequence }] = workspace.recordEvents("stolen", [createEvent("after", 9)], "--offline");
    workspace.runCommand(["robot", "revoke", "stolen", "--reason", "theft"]);
    workspace.runCommand(["robot", "salvage", "stolen"]);
    const page = await openSite(test, "theft", { event: `stolen:${sequence}` });
    assert.deepEqual(await listLabels(page, "stolen"), ["stolen (revoked key)"]);
  });

  it("marks the pose of a salvaged robot that has never connected", async (test) => {
    createSite("wreck", ["wrecked"]);
    const [{ sequence }] = workspace.recordEvents("wrecked", [createEvent("collision", 9)], "--offline");
    workspace.runCommand(["robot", "salvage", "wrecked"]);
    const page = await openSite(test, "wreck", { event: `wrecked:${sequence}` });
    assert.deepEqual(await listLabels(page, "wrecked"), ["wrecked (time unknown)"]);
  });

  it("labels a fork among many robots", async (test) => {
    const others = Array.from({ length: 9 }, (_, index) => `cart-${index}`);
    createSite("crowd", ["twin", ...others]);
    workspace.recordEvents("twin", [{ type: "shared" }]);
    cpSync(workspace.getPath("twin"), workspace.getPath("clone"), { recursive: true });
    ["twin", "clone"].forEach((directory, index) =>
      workspace.recordEvents(directory, [createEvent("drive", 6 * index)]),
    );
    const receipts = others.flatMap((robot) => workspace.recordEvents(robot, [createEvent("drive", 3)]));
    const event = `cart-8:${receipts[8].sequence}`;
    const labels = await listLabels(await openSite(test, "crowd", { event, pin: event }), "twin");
    assert.match(String(labels), /^twin \(forked/);
  });

  it("has room for each marker of the report", async (test) => {
    createSite("stack", ["press"]);
    const receipts = workspace.recordEvents("press", Array(30).fill(createEvent("jam", 0)));
    const page = await openSite(test, "stack");
    await waitForText(page, "1 selected");
    const url = page.url() + receipts.map(({ sequence }) => `&pin=press:${sequence}`).join("");
    // The open page can still rewrite its own link.
    await page.goto("about:blank");
    await page.goto(url);
    await waitForText(page, "1 selected");
    const figure = String(/aria-label="Paths of the robots".*?<\/svg>/s.exec(await downloadReport(page)));
    const markers = [...figure.matchAll(/class="leader".*?x2="(.*?)" y2="(.*?)"/g)].map((it) =>
      it.slice(1).map(Number),
    );
    assert.equal(new Set(markers.map(String)).size, 30);
    assert.ok(
      markers.every(([x, y]) => x > 0 && x < 720 && y > 0 && y < 380),
      markers.join(" "),
    );
  });
});
