// Events of robots that the question does not select, on a cluster and in a bundle.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";

import { clickButton, getRegion, listEventTypes, readCanvasTexts, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";
import { TRUST_ROOT } from "./support/workspace.js";

/** @import { Page } from "playwright-core" */

const SCHEMA = {
  type: "cbb.schema:/speed",
  retained: true,
  payload: {
    message_encoding: "cdr",
    schema: { name: "demo/msg/Speed", encoding: "ros2msg", data_base64: btoa("int32 limit") },
  },
};
const MESSAGE = { type: "/speed", payload_base64: btoa("\0\x01\0\0\x07\0\0\0") };

/**
 * @param {Page} page
 * @param {string} robot
 */
async function searchRobot(page, robot) {
  await page.getByRole("radio", { name: "Search" }).check();
  await page.getByRole("combobox", { name: "Robot", exact: true }).fill(robot);
  await clickButton(page, "Find events");
}

describe("context", () => {
  const { workspace, createSite, openSite, openUrl } = setUpCluster();
  const view = { robot: "follower", event: "", from: "", to: "" };
  let bundleLink = "";
  before(async () => {
    createSite("convoy", ["leader", "follower", "trailer"]);
    // The odometry keeps the schema out of the block that is read for the cited message.
    workspace.recordEvents("leader", [SCHEMA, ...Array(2000).fill({ type: "odometry" })]);
    const citations = ["leader", "trailer"].map((robot) => workspace.recordEvents(robot, [MESSAGE])[0].token);
    workspace.recordEvents("follower", [SCHEMA]);
    view.from = new Date(Date.now() - 1).toISOString();
    const [reaction] = workspace.recordEvents("follower", [{ type: "slow", urgent: true, citations }]);
    Object.assign(view, { event: `follower:${reaction.sequence}`, to: new Date().toISOString() });
    workspace.recordEvents("follower", []);
    const selection = ["--site", "convoy", "--robot", "follower", "--from", view.from, "--to", view.to];
    workspace.runCommand(["export", ...selection, "--output", "convoy.cbb"]);
    bundleLink = await workspace.startServer(["view", "convoy.cbb", ...TRUST_ROOT]);
  });

  it("is decoded with the schema of its own robot", async (test) => {
    const page = await openSite(test, "convoy", view);
    await clickButton(page.getByRole("list", { name: "Reacted to" }), /speed leader/);
    await waitForText(page, "limit: 7");
    assert.equal(await getRegion(page, "Inspector").locator(".callout.warning").count(), 0);
  });

  it("is decoded offline with another robot's schema, and says so", async (test) => {
    const page = await openUrl(test, bundleLink);
    await clickButton(getRegion(page, "Events"), /speed trailer/);
    await waitForText(page, "limit: 7");
    await waitForText(page, "decoded with another schema of its type");
  });

  it("is not decoded offline with a replaced schema without a warning", async (test) => {
    createSite("yard", ["sensor", "cart"]);
    const odometry = Array(2000).fill({ type: "odometry" });
    const payload = { ...SCHEMA.payload, schema: { ...SCHEMA.payload.schema, data_base64: btoa("int32 limit_mm") } };
    const [oldSchema] = workspace.recordEvents("sensor", [SCHEMA, ...odometry]);
    workspace.recordEvents("sensor", [{ ...SCHEMA, payload }, ...odometry]);
    const [message] = workspace.recordEvents("sensor", [MESSAGE]);
    // The first citation puts the replaced schema into the bundle.
    const citations = [oldSchema.token, message.token];
    const from = new Date(Date.now() - 1).toISOString();
    workspace.recordEvents("cart", [{ type: "slow", citations }]);
    const to = new Date().toISOString();
    const selection = ["--site", "yard", "--robot", "cart", "--from", from, "--to", to];
    workspace.recordEvents("cart", []);
    workspace.runCommand(["export", ...selection, "--include-system", "--output", "yard.cbb"]);
    const page = await openUrl(test, await workspace.startServer(["view", "yard.cbb", ...TRUST_ROOT]));
    const route = new URLSearchParams({
      site: "yard",
      robot: "cart",
      from,
      to,
      event: `sensor:${message.sequence}`,
    });
    await getRegion(page, "Events").waitFor();
    await page.goto(new URL(`#/incident?${route}`, page.url()).href);
    await waitForText(page, "limit: 7");
    await waitForText(page, "decoded with another schema of its type");
  });

  it("of another site is decoded, and is not on this site's map", async (test) => {
    createSite("port", ["crane"]);
    createSite("quay", ["truck"]);
    const pose = (/** @type {number} */ x) => ({ x, y: 0, heading: 0 });
    workspace.recordEvents("crane", [SCHEMA, ...Array(2000).fill({ type: "odometry" })]);
    const [{ token }] = workspace.recordEvents("crane", [{ ...MESSAGE, pose: pose(90_000) }]);
    const [stop] = workspace.recordEvents("truck", [{ type: "stop", urgent: true, pose: pose(1), citations: [token] }]);
    const crossSiteView = { event: `truck:${stop.sequence}`, to: new Date().toISOString() };
    workspace.recordEvents("truck", []);
    const page = await openSite(test, "quay", crossSiteView);
    await waitForText(page, "What led to it");
    const labels = Object.keys(await readCanvasTexts(getRegion(page, "Map replay")));
    assert.deepEqual(
      labels.filter((text) => /truck|crane/.test(text)),
      ["truck"],
    );
    await clickButton(page.getByRole("list", { name: "Reacted to" }), /speed crane/);
    await waitForText(page, "limit: 7");
    assert.equal(await getRegion(page, "Inspector").locator(".callout.warning").count(), 0);

    const scopedToken = workspace.runCommand(["token", "create", "quay", "--role", "investigator", "--site", "quay"]);
    const scopedPage = await openSite(test, "quay", { ...crossSiteView, token: scopedToken.trim() });
    await clickButton(scopedPage.getByRole("list", { name: "Reacted to" }), /speed crane/);
    await waitForText(getRegion(scopedPage, "Inspector"), "a site that you may not read");
    assert.deepEqual(await listEventTypes(scopedPage, "Reactions in this answer"), ["stop"]);
  });

  it("that an explanation leaves out is named", async (test) => {
    const page = await openSite(test, "convoy", view);
    await page.route("**/v1/explain", async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: { ...json, events: json.events.slice(-1) } });
    });
    await page.reload();
    await waitForText(page.getByRole("list", { name: "Reacted to" }), "which this answer leaves out");
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  it("is searched up to the recent past, and around the cursor if there are many matches", async (test) => {
    const page = await openSite(test, "convoy", view);
    await page.setViewportSize({ width: 1024, height: 600 });
    await page.getByRole("radio", { name: "Search" }).check();
    await page.getByLabel("Period").selectOption("hour");
    const request = page.waitForRequest("**/v1/search");
    await searchRobot(page, "");
    assert.ok(Date.parse((await request).postDataJSON().selection.to) <= Date.now());
    const types = await listEventTypes(page, "Matches");
    assert.deepEqual([types[0], types.at(-1)], ["odometry", "slow"]);
    await page.waitForFunction(() => {
      const row = /** @type {Element} */ (document.querySelector("[aria-label=Matches] li"));
      const { x, y, width, height } = row.getBoundingClientRect();
      return row.contains(document.elementFromPoint(x + width / 2, y + height / 2));
    });
  });

  it("is searched offline, where an unknown robot is refused", async (test) => {
    const page = await openUrl(test, bundleLink);
    await searchRobot(page, "");
    assert.deepEqual(await listEventTypes(page, "Matches"), ["/speed", "/speed", "slow"]);
    await searchRobot(page, "leader");
    await waitForText(page, "This bundle does not select leader");
    assert.deepEqual(await listEventTypes(page, "Matches"), ["/speed"]);
    await searchRobot(page, "laeder");
    await waitForText(page.getByRole("alert"), 'unknown robot "laeder"');
  });

  it("has the timeline's time and bounds, whatever a search or an explanation loaded", async (test) => {
    const page = await openSite(test, "convoy", view);
    const readBounds = () => page.locator("dt:text-is('True time') + dd").innerText();
    const readRowTime = (/** @type {string} */ name) =>
      page.getByRole("list", { name }).getByRole("button", { name: /slow/ }).locator(".event-time").innerText();
    const [expectedBounds, expectedTime] = [await readBounds(), await readRowTime("Key events")];
    // Fewer time anchors give wider bounds.
    await page.route(/\/v1\/(search|explain)$/, async (route) => {
      const json = await (await route.fetch()).json();
      for (const event of json.events)
        Object.assign(event, { earliest: "2020-01-01T00:00:00Z", time_basis: "attested" });
      await route.fulfill({ json });
    });
    await page.reload();
    assert.equal(await readBounds(), expectedBounds);
    await searchRobot(page, "follower");
    assert.equal(await readRowTime("Matches"), expectedTime);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });
});
