// How the page shows records that are late, forked, observed, binary or full of markup, and whom it refuses.

import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { setImmediate } from "node:timers/promises";

import { TimelineDecoder } from "../src/incident/columns.js";
import { EdgeKind, Timeline } from "../src/incident/model.js";
import {
  assertAccessible,
  assertCanvasDraws,
  clickButton,
  downloadFile,
  getRegion,
  listEventTypes,
  readCanvasTexts,
  waitForText,
} from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";

const TEST_DATA = process.env.CBB_TEST_DATA ?? "";

describe("unusual records", () => {
  const { workspace, cluster, startTime, createSite, openUrl, openSite, downloadReport } = setUpCluster();

  it("names a late robot in every view and export, and updates when it arrives", async (test) => {
    createSite("late", ["door", "cart"]);
    const [opening] = workspace.recordEvents("door", [{ type: "open" }], "--offline");
    const [brake] = workspace.recordEvents("cart", [{ type: "brake", citations: [opening.token] }]);
    const page = await openSite(test, "late", { event: `cart:${brake.sequence}` });
    await page.getByRole("row", { name: /^door Silent/ }).waitFor();
    await waitForText(page, `door:${opening.sequence}, which has not arrived`);
    await assertCanvasDraws(getRegion(page, "Timeline"), ["door", "▲ Silent", "?"]);
    await assertAccessible(page);
    assert.match(await downloadReport(page), /The record is incomplete.*door.*not_sealed/);
    const coverageFile = page.waitForEvent("download", (file) =>
      file.suggestedFilename().endsWith(".csv.coverage.json"),
    );
    assert.match(await downloadFile(page, "CSV", workspace.getPath("events.csv")), /-incomplete\.csv/);
    assert.match(readFileSync(await (await coverageFile).path(), "utf8"), /"robot": "door"/);
    await page.keyboard.press("Escape");

    await clickButton(page, "Pull backlog ahead");
    await waitForText(page, "to upload this window first");
    assert.match(workspace.runCommand(["audit", "--action", "backlog.prioritize", "--format", "json"]), /"door"/);
    for (const robot of ["door", "cart"]) workspace.recordEvents(robot, []);
    await waitForText(page, "Complete: 2 robots covered");
    await page.getByText("which has not arrived").waitFor({ state: "detached" });
    assert.deepEqual(await listEventTypes(page, "Reacted to"), ["open"]);
  });

  it("folds routine ancestors, filters them by type, and bounds a reaction's delay", async (test) => {
    createSite("routine", ["gate", "tug"]);
    const [{ token }] = workspace.recordEvents("gate", [{ type: "open" }]);
    const routine = Array.from({ length: 150 }, () => ({ type: "odometry" }));
    workspace.recordEvents("tug", [{ type: "brake" }, ...routine, { type: "collision", citations: [token] }]);
    const page = await openSite(test, "routine");
    await clickButton(getRegion(page, "Events"), /^\d collision/);
    assert.deepEqual((await listEventTypes(page, "What led to it")).sort(), ["brake", "odometry", "open"]);
    assert.match(await page.getByRole("list", { name: "Reacted to" }).innerText(), /Delay: [\d,]+ to [\d,]+ ms/);
    await page.getByText("149 more odometry events of tug").click();
    await waitForText(page, "Select the earliest of these");
    await page.getByLabel("Only these types").fill("brake");
    await clickButton(page, "Filter");
    assert.deepEqual((await listEventTypes(page, "What led to it")).sort(), ["brake", "open"]);
  });

  it("shows both branches of a fork", async (test) => {
    createSite("forked", ["original"]);
    workspace.recordEvents("original", [{ type: "shared" }]);
    cpSync(workspace.getPath("original"), workspace.getPath("clone"), { recursive: true });
    for (const type of ["original", "clone"]) workspace.recordEvents(type, [{ type, payload: `from the ${type}` }]);
    const page = await openSite(test, "forked");
    const response = await fetch(`${cluster.pageUrl}v1/timeline`, {
      method: "POST",
      headers: { authorization: `Bearer ${cluster.token}`, "content-type": "application/json" },
      body: JSON.stringify({ selection: { site: "forked", from: startTime, to: new Date().toISOString() } }),
    });
    const [decoder, bytes] = [new TimelineDecoder(), new Uint8Array(await response.arrayBuffer())];
    assert.throws(() => decoder.finish(), /ended early/);
    for (let start = 0; start < bytes.length; start += 7) decoder.addChunk(bytes.subarray(start, start + 7));
    const timeline = new Timeline(decoder.finish());
    assert.deepEqual(timeline.listEffects(0, EdgeKind.BRANCH), [timeline.tracks[1].start]);
    await page
      .getByRole("row", { name: /^original Fork/ })
      .first()
      .waitFor();
    await assertCanvasDraws(getRegion(page, "Timeline"), ["branch 1 of 2", "branch 2 of 2", "▲ Fork"]);
    for (const type of ["clone", "original"]) {
      await clickButton(getRegion(page, "Events"), new RegExp(`^\\d ${type}`));
      await waitForText(page, `from the ${type}`);
    }
    assert.equal(await getRegion(page, "Events").getByText("on a branch of a fork").count(), 2);
    assert.equal((await downloadReport(page)).match(/on a branch of a fork/g)?.length, 2);
    const filtered = await openSite(test, "forked", { type: "clone" });
    await waitForText(getRegion(filtered, "Events"), "on a branch of a fork");
    assert.match(Object.keys(await readCanvasTexts(getRegion(filtered, "Timeline"))).join("|"), /branch [12] of 2/);
    await page.goto(`${cluster.pageUrl}#/fleet?site=forked`);
    await page.getByRole("row", { name: /^original fork .* Yes, by its own signature/ }).waitFor();
    await page.getByRole("row", { name: /^original .*offline/ }).waitFor();
  });

  it("does not call the tracks of a revoked robot branches", async (test) => {
    createSite("revoked", ["stolen"]);
    workspace.recordEvents("stolen", [{ type: "before" }]);
    workspace.runCommand(["robot", "revoke", "stolen", "--reason", "theft"]);
    // A node that has not seen the revocation yet reports nothing.
    while (!workspace.runCommand(["findings", "--robot", "stolen"]).includes("after_revocation")) {
      workspace.recordEvents("stolen", [{ type: "after" }]);
    }
    const page = await openSite(test, "revoked");
    await waitForText(page, "signed with a revoked key");
    const texts = Object.keys(await readCanvasTexts(getRegion(page, "Timeline"))).join("|");
    assert.match(texts, /revoked key/);
    assert.doesNotMatch(texts, /branch|fork/);
  });

  it("claims no proof across a gap in the chain", async (test) => {
    createSite("gap", ["lossy"]);
    const [first, , third] = ["first", "lost", "third"].map(
      (type) => `lossy:${workspace.recordEvents("lossy", [{ type }], "--offline")[0].sequence}`,
    );
    rmSync(workspace.getPath("lossy/spool/000000000002.journal"));
    workspace.recordEvents("lossy", []);
    const page = await openSite(test, "gap", { event: first, other: third });
    await waitForText(page, "Earlier by sequence number only");
    assert.doesNotMatch(await page.locator("main").innerText(), /Proven by hashes|Download this proof/i);
  });

  it("presents a robot's recording of its own topics as signed by that robot", async (test) => {
    createSite("ros", ["rover"]);
    const events = ["/scan", "/stop"].map((type) => ({ type, observed: true }));
    const [scan, stop] = workspace.recordEvents("rover", events).map(({ sequence }) => `rover:${sequence}`);
    const page = await openSite(test, "ros", { event: scan });
    await waitForText(page, "rover signed this message");
    assert.doesNotMatch(await page.locator("main").innerText(), /bridge|signed nothing/i);
    assert.doesNotMatch(Object.keys(await readCanvasTexts(getRegion(page, "Timeline"))).join("|"), /bridge/);
    assert.doesNotMatch(await downloadReport(page), /not signed by the vehicle/);
    const comparison = await openSite(test, "ros", { event: scan, other: stop });
    await waitForText(comparison, "Recording order proven by hashes");
  });

  it("reports no event once every key event is unpinned", async (test) => {
    createSite("unpinned", ["camera"]);
    const [face] = workspace.recordEvents("camera", [{ type: "face", payload: "a visitor", urgent: true }]);
    const page = await openSite(test, "unpinned", { event: `camera:${face.sequence}` });
    await waitForText(page, "a visitor");
    await page.keyboard.press("p");
    await page.waitForURL(/pin=/);
    const report = await downloadReport(page);
    assert.match(report, /The author chose none.*not listed here: 1/);
    assert.doesNotMatch(report, /a visitor/);
  });

  it("shows the bounds of an uncertain clock error", async (test) => {
    createSite("clocks", ["punctual"]);
    workspace.recordEvents("punctual", []);
    const page = await openUrl(test, `${cluster.pageUrl}#/fleet?site=clocks&token=${cluster.token}`);
    await page.getByRole("row", { name: /^punctual .* within / }).waitFor();
    await page.route("**/v1/robots/status?*", async (route) => {
      const json = await (await route.fetch()).json();
      json.robots[0].clock_error_bounds_ms = [1000, 9000];
      await route.fulfill({ json });
    });
    await page.reload();
    await page.getByRole("row", { name: /^punctual .* \+1 s to \+9 s/ }).waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  it("clears every tab at a sign-out, also one that had left the page", async (test) => {
    createSite("tabs", ["scanner"]);
    workspace.recordEvents("scanner", [{ type: "badge-read" }]);
    const page = await openSite(test, "tabs");
    await waitForText(page, "badge-read");
    const [shown, departed] = [await page.context().newPage(), await page.context().newPage()];
    for (const tab of [shown, departed]) {
      await tab.goto(page.url().replace("#/incident?", `#/incident?token=${cluster.token}&`));
      await waitForText(tab, "badge-read");
    }
    await departed.goto(`${cluster.pageUrl}health`);
    await clickButton(page, "Sign out");
    await waitForText(shown, "API token");
    await departed.goBack();
    await waitForText(departed, "API token");
    for (const tab of [page, shown, departed]) assert.doesNotMatch(await tab.content(), /badge-read|scanner/);
  });

  it("draws a parked robot at its last pose, and gives every selected robot a track", async (test) => {
    createSite("parking", ["parked", "moving", "blind"]);
    const [from, near] = [await recordParking(), "0,0,10"];
    workspace.recordEvents("moving", [{ type: "bump", urgent: true, pose: { x: 2, y: 1, heading: 0 } }]);
    const to = new Date().toISOString();
    for (const robot of ["parked", "moving", "blind"]) workspace.recordEvents(robot, []);
    const page = await openSite(test, "parking", { from, to, near });
    await waitForText(page, "1 of unknown location");
    await assertCanvasDraws(getRegion(page, "Timeline"), ["parked", "moving", "blind", "location unknown"]);
    await assertCanvasDraws(getRegion(page, "Map replay"), ["moving", "parked (before the window)"]);
    assert.match(await downloadReport(page), /<text class="name"[^>]*>parked</);
    const alone = await openSite(test, "parking", { from, to, robot: "parked" });
    await waitForText(alone, "1 selected");
    await assertCanvasDraws(getRegion(alone, "Timeline"), ["parked"]);

    /** Returns a time that is certainly after the pose of `parked`. */
    async function recordParking() {
      const [{ sequence }] = workspace.recordEvents("parked", [{ type: "park", pose: { x: 1, y: 1, heading: 0 } }]);
      const { events } = JSON.parse(workspace.runCommand(["explain", `parked:${sequence}`, "--format", "json"]));
      const end = Date.parse(events.at(-1).latest) + 1;
      while (Date.now() <= end) await setImmediate();
      return new Date(end).toISOString();
    }
  });

  it("never presents what a bridge observed as a vehicle's own citation", async (test) => {
    createSite("bridged", ["mqtt"]);
    const observed = { observed: true, subjects: ["acme/7"] };
    const [order] = workspace.recordEvents("mqtt", [{ ...observed, type: "order" }]);
    workspace.recordEvents("mqtt", [
      { ...observed, type: "state", subjects: ["acme/8"], pose: { x: 9, y: 9, heading: 0 } },
      { ...observed, type: "fault", urgent: true, citations: [order.token], pose: { x: 1, y: 2, heading: 0 } },
    ]);
    const page = await openSite(test, "bridged");
    await clickButton(page, /fault acme\/7 urgent observed by bridge mqtt/);
    assert.deepEqual(await listEventTypes(page, "Matched by the bridge to"), ["order"]);
    await assertCanvasDraws(getRegion(page, "Timeline"), ["acme/7", "acme/8", "observed by a bridge"]);
    await assertCanvasDraws(getRegion(page, "Map replay"), ["acme/7 (observed)"]);
    await waitForText(page, "matched by a bridge, not signed by the vehicle");
    assert.doesNotMatch(await page.locator("main").innerText(), /Reacted to|signed citation/);
    await getRegion(page, "Events")
      .getByText("order")
      .click({ modifiers: ["Shift"] });
    await waitForText(page, "Recorded before, by a bridge");
    assert.doesNotMatch(await page.locator("main").innerText(), /Proven by hashes|cited by/);
    const report = await downloadReport(page);
    assert.match(report, /observed by bridge mqtt, not signed by the vehicle.*Matched by the bridge to event 1/);
    assert.doesNotMatch(report, /Cites event|Citations that prove/);
    await page.goto(`${cluster.pageUrl}#/?site=bridged`);
    await waitForText(getRegion(page, "Recent urgent events"), "observed by bridge mqtt");
  });

  it("keeps markup in names and payloads as text", async (test) => {
    const markup = `<img src=x>'"&#?\u202e`;
    const expectedText = markup.replace("\u202e", "\\u{202e}");
    const geometry = { type: "Polygon", coordinates: JSON.parse("[[[0, 0], [9, 0], [9, 4], [0, 4]]]") };
    const features = [
      { properties: { zone: markup }, geometry },
      { properties: null, geometry: null },
    ];
    writeFileSync(workspace.getPath("map.geojson"), JSON.stringify({ features }));
    workspace.runCommand(["site", "create", markup, "--map", "map.geojson"]);
    workspace.runCommand(["robot", "enroll", markup, "--site", markup, "--robot-dir", "markup"]);
    workspace.recordEvents("markup", [
      { type: markup, zone: markup, payload: markup, urgent: true, pose: { x: 1, y: 1, heading: 0 } },
    ]);
    const page = await openUrl(
      test,
      `${cluster.pageUrl}#/?${new URLSearchParams({ site: markup, token: cluster.token })}`,
    );
    await getRegion(page, "Recent urgent events").getByRole("link").click();
    assert.equal(await page.getByLabel("Payload contents").textContent(), expectedText);
    assert.deepEqual(await listEventTypes(page, "Key events"), [expectedText]);
    assert.equal(await page.locator("main img").count(), 0);
    assert.doesNotMatch(await downloadReport(page), /<img|\u202e/);
  });

  const recordings = [
    { file: "talker.mcap", type: "/topic", expected: /# std_msgs\/msg\/String\ndata: "Hello, world! 0"/ },
    {
      file: "husky_odom_imu_gps.mcap",
      type: "/imu/data",
      expected: /# sensor_msgs\/Imu\nheader:.*linear_acceleration:/s,
    },
  ];
  for (const { file, type, expected } of recordings) {
    it(`decodes the ROS messages of ${file}`, { skip: !TEST_DATA && "CBB_TEST_DATA is not set" }, async (test) => {
      createSite(file, [file]);
      workspace.runCommand(["robot", "replay", join(TEST_DATA, file), "--robot-dir", file, "--speed", "0"]);
      const page = await openSite(test, file, { search_period: "window", search_type: type });
      await page.getByRole("list", { name: "Matches" }).getByRole("button").first().click();
      assert.match(await page.getByLabel("Payload contents").innerText(), expected);
    });
  }

  it("explains an ambiguous local time, and keeps the question for editing", async (test) => {
    createSite("berlin", []);
    const page = await openSite(test, "berlin", { date: "2026-10-25", from: "02:30:00", to: "02:30:30" });
    await waitForText(page.getByRole("alert"), "2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00");
    await page.getByRole("link", { name: "Edit question" }).click();
    await page.getByLabel("Date").fill("2026-10-26");
    await clickButton(page, "Investigate");
    await waitForText(page, "2026-10-26, 02:30:00 – 02:30:30 Europe/Berlin");
    await waitForText(page, "No robot recorded a matching event");
    await page.waitForURL(/from=2026-10-26T01:30:00Z/);
  });

  it("applies the API's access control", async (test) => {
    createSite("restricted", []);
    const page = await openUrl(test, `${cluster.pageUrl}#/incident?site=restricted&from=${startTime}&to=${startTime}`);
    await page.getByLabel("API token").fill("mistyped");
    await clickButton(page, "Sign in");
    await waitForText(page, "The token was refused");
    await assertAccessible(page);
    await page.getByLabel("API token").fill(workspace.createToken("monitor"));
    await clickButton(page, "Sign in");
    await waitForText(page, "You do not have access to this");
    await clickButton(page, "Sign out");
    await waitForText(page, "API token");

    createSite("permitted", []);
    const headers = {
      authorization: `Bearer ${workspace.createToken("administrator", "--site", "permitted")}`,
      "content-type": "application/json",
    };
    const body = JSON.stringify({ selection: { site: "restricted", from: startTime, to: startTime } });
    for (const route of ["timeline", "coverage", "verify", "report", "backlog/prioritize"]) {
      assert.equal(
        (await fetch(`${cluster.pageUrl}v1/${route}`, { method: "POST", headers, body })).status,
        403,
        route,
      );
    }
    for (const route of ["sites/map", "robots/status"]) {
      assert.equal((await fetch(`${cluster.pageUrl}v1/${route}?site=restricted`, { headers })).status, 403, route);
    }
    assert.match(String((await fetch(cluster.pageUrl)).headers.get("content-security-policy")), /^default-src 'none'/);
  });

  it("reaches the cluster through `cbb view`, for the page's routes only", async (test) => {
    createSite("proxied", ["lift"]);
    workspace.recordEvents("lift", [{ type: "overload", urgent: true }]);
    const link = await workspace.startServer(["view"]);
    const page = await openUrl(test, `${link}&site=proxied`);
    await page.getByRole("link", { name: /overload/ }).click();
    assert.deepEqual(await listEventTypes(page, "Key events"), ["overload"]);
    const headers = { authorization: `Bearer ${link.split("token=")[1]}` };
    assert.equal((await fetch(new URL("/v1/tokens", link), { headers })).status, 404);
    assert.equal((await fetch(new URL("/v1/sites", link))).status, 401);
  });
});
