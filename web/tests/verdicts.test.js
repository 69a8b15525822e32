// The page's marks, times and verdicts are those of the commands, also when the cluster changes.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { describe, it } from "node:test";
import { setTimeout } from "node:timers/promises";

import { clickButton, downloadFile, getRegion, readCanvasTexts, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";
import { TRUST_ROOT } from "./support/workspace.js";

/** @import { Warning } from "../src/core/api-types.js" */

describe("verdicts", () => {
  const { workspace, startTime, createSite, openRoute, openSite, openUrl } = setUpCluster();

  /**
   * Returns the messages of the warnings of a command, which must have some.
   * @param {string[]} commandArguments
   */
  function listMessages(commandArguments) {
    /** @type {{warnings: Warning[]}} */
    const { warnings } = JSON.parse(workspace.runCommand([...commandArguments, "--format", "json"]));
    assert.ok(warnings.length > 0, commandArguments.join(" "));
    return warnings.map(({ message }) => message);
  }

  /**
   * Returns the end of a window that `robots` are sealed past.
   * @param {string[]} robots
   */
  function closeWindow(robots) {
    const to = new Date().toISOString();
    for (const robot of robots) workspace.recordEvents(robot, []);
    return to;
  }

  it("mark the event with the pending citation, and not its neighbour", async (test) => {
    createSite("pending", ["gate", "tug"]);
    const [{ token }] = workspace.recordEvents("gate", [{ type: "open" }], "--offline");
    workspace.recordEvents("tug", [{ type: "scan" }, { type: "brake", citations: [token] }]);
    const page = await openSite(test, "pending");
    const rows = page.getByRole("list", { name: "Key events" }).getByRole("listitem");
    await waitForText(rows, "brake");
    const texts = await readCanvasTexts(getRegion(page, "Timeline"));
    assert.equal(texts["?"].x, texts["2"].x);
    const marks = (await rows.allInnerTexts()).map((text) => /citation pending/.test(text));
    assert.deepEqual(marks, [false, true]);
  });

  it("of a comparison do not reverse a backdated event, and have the command's warnings", async (test) => {
    createSite("compared", ["early", "late"]);
    const [first] = workspace.recordEvents("early", [{ type: "stop" }]);
    // The second event is recorded later than an entry's delay field can bridge, and happened before the first.
    await setTimeout(1500);
    const [second] = workspace.recordEvents("late", [{ type: "stop", age_ms: 600_000 }]);
    const [event, other] = [`early:${first.sequence}`, `late:${second.sequence}`];
    const view = ["--site", "compared", "--from", startTime, "--to", closeWindow(["early", "late"])];
    workspace.runCommand(["export", ...view, "--output", "compared.cbb"]);
    const page = await openUrl(test, await workspace.startServer(["view", "compared.cbb", ...TRUST_ROOT]));
    await waitForText(page, "opened offline");
    await page.goto(`${page.url().split("#")[0]}#/incident?${new URLSearchParams({ event, other })}`);
    assert.equal(await page.locator(".relation h3").innerText(), "? Unknown");
    const shown = await getRegion(page, "Inspector").locator("[data-warning]").allInnerTexts();
    assert.deepEqual(shown, listMessages(["explain", event, other, "--bundle", "compared.cbb", ...TRUST_ROOT]));
  });

  it("of a complete window get a later finding, and say when they were checked", async (test) => {
    createSite("cloned", ["original"]);
    workspace.recordEvents("original", [{ type: "brake" }]);
    const to = closeWindow(["original"]);
    cpSync(workspace.getPath("original"), workspace.getPath("clone"), { recursive: true });
    const page = await openSite(test, "cloned", { to });
    await waitForText(page, "Complete: 1 robot covered");
    await waitForText(page, "No findings");
    for (const directory of ["original", "clone"]) workspace.recordEvents(directory, [{ type: directory }]);
    await page.getByRole("button", { name: /^1 finding fork checked \d\d:\d\d:\d\d$/ }).waitFor();
    await page.getByRole("button", { name: /^Proof verified.* checked \d\d:\d\d:\d\d$/ }).waitFor();
  });

  it("give a salvaged event of a robot that never connected no exact time, and a window around it", async (test) => {
    createSite("wrecked", ["wreck"]);
    const recordedAt = Date.now();
    workspace.recordEvents("wreck", [{ type: "collision", urgent: true }], "--offline");
    workspace.runCommand(["robot", "salvage", "wreck"]);
    const page = await openRoute(test, "/", { site: "wrecked" });
    // The salvage is an hour after the event.
    const delaySalvage = (/** @type {{latest: string}} */ event) => ({
      ...event,
      latest: new Date(Date.parse(event.latest) + 3_600_000).toISOString(),
    });
    await page.route("**/v1/search", async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: { ...json, events: json.events.map(delaySalvage) } });
    });
    await page.reload();
    const link = getRegion(page, "Recent urgent events").getByRole("link", { name: /^collision/ });
    assert.match(await link.innerText(), /before |±/);
    const window = new URLSearchParams(String(await link.getAttribute("href")).split("?")[1]);
    const [from, to] = ["from", "to"].map((name) => Date.parse(String(window.get(name))));
    assert.ok(from <= recordedAt && recordedAt + 3_600_000 <= to, String(window));
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await link.click();
    assert.match(await page.getByRole("list", { name: "Key events" }).innerText(), /collision[^]*(before |±)/);
  });

  it("of a search in a bundle name the robots outside its area", async (test) => {
    createSite("zoned", ["docked", "distant"]);
    workspace.recordEvents("docked", [{ type: "enter", zone: "dock" }]);
    workspace.recordEvents("distant", [{ type: "enter", zone: "office", payload: "obstacle" }]);
    const from = closeWindow(["docked", "distant"]);
    closeWindow(["docked", "distant"]);
    const selection = ["--site", "zoned", "--zone", "dock", "--from", from, "--to", closeWindow(["docked", "distant"])];
    workspace.runCommand(["export", ...selection, "--output", "zoned.cbb"]);
    const page = await openUrl(test, await workspace.startServer(["view", "zoned.cbb", ...TRUST_ROOT]));
    await page.getByLabel("Search", { exact: true }).check();
    await page.getByLabel("Payload text").fill("obstacle");
    await clickButton(page, "Find events");
    await waitForText(page, "0 matching events");
    const expected = listMessages(["search", "--text", "obstacle", "--bundle", "zoned.cbb", ...TRUST_ROOT]);
    assert.match(expected[0], /distant \(not_in_bundle\)/);
    assert.deepEqual(await getRegion(page, "Events").locator("[data-warning]").allInnerTexts(), expected);
  });

  // This test stops two nodes, so it is the last.
  it("without a quorum are those of the saved file and of the commands", async (test) => {
    createSite("outage", ["cart"]);
    workspace.recordEvents("cart", [{ type: "brake" }]);
    const page = await openSite(test, "outage", { to: closeWindow(["cart"]) });
    await waitForText(page, "Complete: 1 robot covered");
    await waitForText(page, "Proof verified");
    const fleetPage = await openRoute(test, "/fleet", { site: "outage" });
    await waitForText(fleetPage, "No findings");
    await clickButton(page, "Export…");
    for (const { pid } of workspace.listNodes().slice(1)) process.kill(pid, "SIGKILL");

    assert.match(await downloadFile(page, "Download bundle", workspace.getPath("outage.cbb")), /-incomplete\.cbb$/);
    const dialog = page.getByRole("dialog", { name: "Export" });
    await waitForText(dialog, "The saved file is incomplete");
    const expected = listMessages(["query", "--bundle", "outage.cbb", ...TRUST_ROOT]);
    assert.deepEqual(await dialog.locator("[data-warning]").allInnerTexts(), expected);
    assert.match(await downloadFile(page, "Download report", workspace.getPath("outage.zip")), /-incomplete-report/);
    await page.keyboard.press("Escape");
    await waitForText(page, "Findings not confirmed");
    assert.equal(await page.getByText(/^Complete: |No fork, gap or edit detected/).count(), 0);

    await waitForText(fleetPage, "Possibly outdated");
    await waitForText(fleetPage, "Findings not confirmed");
    for (const message of listMessages(["findings", "--site", "outage"])) await waitForText(fleetPage, message);
  });
});
