// What readers with another role, a bundle, a phone or a printer get.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";
import { setTimeout } from "node:timers/promises";

import { assertAccessible, clickButton, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";
import { TRUST_ROOT } from "./support/workspace.js";

const BUNDLE_NAME = "collision-at-the-northern-loading-dock-during-the-night-shift.cbb";

describe("readers", () => {
  const { workspace, cluster, startTime, createSite, openRoute, openSite, openUrl, downloadReport } = setUpCluster();
  const robots = Array.from({ length: 8 }, (_, index) => `cart-${index}`);
  let bundleLink = "";
  before(async () => {
    createSite("plant", robots);
    workspace.recordEvents("cart-0", [{ type: "collision", urgent: true }]);
    const selection = ["--site", "plant", "--from", startTime, "--to", new Date().toISOString()];
    workspace.runCommand(["export", ...selection, "--output", BUNDLE_NAME]);
    bundleLink = await workspace.startServer(["view", BUNDLE_NAME, ...TRUST_ROOT]);
  });

  it("who may not investigate get the fleet, with only what they may read", async (test) => {
    for (const role of ["operator", "monitor"]) {
      const page = await openRoute(test, "/", { token: workspace.createToken(role) });
      await page.getByRole("row", { name: /^cart-0/ }).waitFor();
      assert.deepEqual(await page.getByRole("link").allInnerTexts(), ["cbb", "Fleet"]);
      assert.equal(await page.getByText("Latest findings").count(), role === "operator" ? 1 : 0);
      await page.goto(`${cluster.pageUrl}#/incident?site=plant&from=${startTime}&to=${startTime}`);
      await waitForText(page, `The role ${role} may not read recorded events`);
    }
  });

  it("of a bundle are asked for the printed link", async (test) => {
    const page = await openUrl(test, new URL(bundleLink).origin);
    await page.getByLabel("Printed link").fill(bundleLink);
    assert.doesNotMatch(await page.locator("main").innerText(), /client\.toml|API token|cbb login/);
    await assertAccessible(page);
    await clickButton(page, "Sign in");
    await waitForText(page, "opened offline");
  });

  it("of a report get long lists after the events", async (test) => {
    const [story, appendix] = (await downloadReport(await openSite(test, "plant"))).split("<h2>Appendix</h2>");
    const opening = story.split("<h2>Key events</h2>")[0];
    assert.match(
      opening,
      /Incomplete: 8\..*Further missing spans, in the appendix: 3.*cart-4 and 3 more in the appendix/,
    );
    assert.doesNotMatch(opening, /cart-[5-7]/);
    assert.match(appendix, new RegExp(`Missing spans \\(8\\).*cart-7.*<h3>.*${robots.join(", ")}`));
  });

  it("of a report learn that a parked robot is the other party, and not one that passes", async (test) => {
    createSite("garage", ["van", "parked", "passing"]);
    const locate = (/** @type {number} */ x) => ({ type: "odometry", pose: { x, y: 0, heading: 0 } });
    workspace.recordEvents("parked", [locate(1)]);
    // A pose is stale after 2 s.
    await setTimeout(3000);
    const from = new Date().toISOString();
    workspace.recordEvents("passing", [locate(8)]);
    workspace.recordEvents("van", [{ ...locate(0), type: "collision", urgent: true }]);
    workspace.recordEvents("passing", [locate(8)]);
    for (const view of [{ from: startTime }, { from }]) {
      const report = await downloadReport(await openSite(test, "garage", view));
      assert.match(
        report,
        /other party is <strong>parked<\/strong>, [^<]* 1\.0 m away, in a pose from over 2 s earlier/,
      );
    }
  });

  it("of a report get the story of a collision that is not urgent, as from ROS 2", async (test) => {
    createSite("lab", ["rover"]);
    const states = Array.from({ length: 12 }, () => ({ type: "/collision_monitor" }));
    workspace.recordEvents("rover", [...states, { type: "/brake" }, { type: "/collision" }]);
    const report = await downloadReport(await openSite(test, "lab"));
    assert.match(report, /What happened.*?<strong>rover<\/strong> \/collision,.*What led to it.*\/brake.*Question/s);
  });

  it("of a default report learn the cause, the other party and what the robot saw", async (test) => {
    createSite("busy", ["cart", "forklift", "tug"]);
    const repeat = (/** @type {object} */ event) => Array.from({ length: 12 }, () => event);
    const [, request] = workspace.recordEvents("forklift", [{ type: "reverse" }, { type: "stop_request" }]);
    // These urgent events come first, and no type of the story is rare in the whole answer.
    const routine = ["reverse", "stop_request", "brake"].flatMap((type) => repeat({ type }));
    workspace.recordEvents("tug", [...repeat({ type: "near_miss", urgent: true }), ...routine]);
    const pixel = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==";
    workspace.recordEvents("cart", [
      { type: "brake", citations: [request.token] },
      ...repeat({ type: "camera", payload_base64: pixel }),
      { type: "bump", urgent: true, subjects: ["forklift"] },
    ]);
    const page = await openSite(test, "busy");
    const report = await downloadReport(page);
    const story = report.split("<h2>Question</h2>")[0].replace(/^.*<body>|<[^>]*>/gs, "");
    assert.match(story, /cart bump.*other party is forklift.*forklift stop_request.*cart brake, in reaction to/s);
    assert.match(story, /Further events of forklift.*forklift reverse.*What cart saw/s);
    assert.equal(report.split(`<img src="data:image/png;base64,${pixel}"`).length - 1, 4);
    await waitForText(page.getByRole("list", { name: "Key events", includeHidden: true }), "stop_request");
  });

  it("on a phone need not scroll sideways", async (test) => {
    const token = workspace
      .runCommand(["token", "create", "firstname.lastname@insurer.example", "--role", "investigator"])
      .trim();
    const pages = [await openRoute(test, "/", { token }), await openRoute(test, "/fleet", { token })];
    for (const page of [...pages, await openSite(test, "plant", { token }), await openUrl(test, bundleLink)]) {
      await page.setViewportSize({ width: 360, height: 740 });
      await page.getByRole("heading", { level: 1 }).waitFor();
      for (const selector of ["header", "main"]) {
        assert.equal(
          await page.locator(selector).evaluate((element) => element.scrollWidth),
          360,
          `${selector} of ${page.url()}`,
        );
      }
    }
  });

  it("on a slow link get the page in one script, and a compressed timeline at once", async (test) => {
    const page = await openRoute(test, "/fleet", {});
    await waitForText(page, "As of");
    const files = await page.evaluate(() => performance.getEntriesByType("resource").map(({ name }) => name));
    const scripts = files.filter((url) => url.includes(".js"));
    assert.equal(scripts.length, 1);
    assert.match(String((await fetch(scripts[0])).headers.get("cache-control")), /immutable/);
    assert.equal((await fetch(`${scripts[0]}0`)).headers.get("cache-control"), "no-store");

    const proxyLink = await workspace.startServer(["view"]);
    for (const link of [`${cluster.pageUrl}#/?token=${cluster.token}`, proxyLink]) {
      const tab = await openUrl(test, link);
      await waitForText(tab, "What happened?");
      await tab.route("**/v1/caller?*", () => {});
      const responses = ["timeline", "sites/map"].map((route) => tab.waitForResponse(new RegExp(`/v1/${route}`)));
      await tab.goto(`${link.split("#")[0]}#/incident?site=plant&from=${startTime}&to=${startTime}`);
      const [timeline] = await Promise.all(responses);
      assert.equal(timeline.headers()["content-encoding"], "zstd");
    }
  });
});
