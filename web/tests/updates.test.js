// What an open page does when data arrives, a node hangs or stops, or its token is revoked.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { describe, it } from "node:test";
import { setTimeout } from "node:timers/promises";

import { clickButton, getRegion, listEventTypes, readCanvasTexts, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";

describe("an open page", () => {
  const { workspace, cluster, startTime, createSite, openRoute, openSite, openUrl } = setUpCluster();

  it("keeps the inspector's state while data arrives", async (test) => {
    createSite("arriving", ["door", "cart"]);
    const [opening] = workspace.recordEvents("door", [{ type: "open" }], "--offline");
    const event = { type: "brake", payload: "hard", citations: [opening.token] };
    const [brake] = workspace.recordEvents("cart", [event]);
    const page = await openSite(test, "arriving", { event: `cart:${brake.sequence}` });
    await page.getByLabel("Hex").check();
    const payload = await page.getByLabel("Payload contents").elementHandle();
    for (const robot of ["door", "cart"]) workspace.recordEvents(robot, []);
    await waitForText(page, "Complete: 2 robots covered");
    await waitForText(page.getByRole("list", { name: "What led to it" }), "open");
    assert.deepEqual(await listEventTypes(page, "Reacted to"), ["open"]);
    assert.ok(await payload?.evaluate((element) => element.isConnected));
    await waitForText(page, "68 61 72 64");
    assert.ok(await page.getByLabel("Hex").evaluate((element) => element === document.activeElement));
  });

  it("resolves a pending citation of a robot that is not selected", async (test) => {
    createSite("pending", ["gate", "tug"]);
    const [opening] = workspace.recordEvents("gate", [{ type: "open" }], "--offline");
    const [brake] = workspace.recordEvents("tug", [{ type: "brake", urgent: true, citations: [opening.token] }]);
    const view = { robot: "tug", event: `tug:${brake.sequence}`, to: new Date().toISOString() };
    const pages = [
      await openSite(test, "pending", view),
      await openSite(test, "pending", { ...view, type: "cbb.boot" }),
    ];
    workspace.recordEvents("tug", []);
    for (const page of pages) {
      await waitForText(page, "1 robot covered");
      // `gate` can still upload an event whose subject is `tug`.
      await waitForText(page, "Coverage has caveats");
      await waitForText(page, "which has not arrived");
    }
    workspace.recordEvents("gate", []);
    for (const page of pages) await clickButton(page.getByRole("list", { name: "Reacted to" }), /open gate/);
    await waitForText(getRegion(pages[0], "Events"), "outside the selection");
    for (const page of pages) await waitForText(page, "Complete: 1 robot covered");
  });

  it("moves its timeline to a late key event", async (test) => {
    createSite("belated", ["early", "late"]);
    workspace.recordEvents("early", [{ type: "warning", urgent: true }]);
    await setTimeout(1000);
    workspace.recordEvents("late", [{ type: "collision", urgent: true }], "--offline");
    const page = await openSite(test, "belated");
    await waitForText(page.getByRole("list", { name: "Key events" }), "warning");
    for (const robot of ["early", "late"]) workspace.recordEvents(robot, []);
    await waitForText(page, "Complete: 2 robots covered");
    const texts = await readCanvasTexts(getRegion(page, "Timeline"));
    assert.ok(
      Object.keys(texts).some((text) => text.includes("collision")),
      String(Object.keys(texts)),
    );
  });

  it("verifies a proof again that has failed", async (test) => {
    createSite("unwitnessed", ["hoist"]);
    const to = new Date().toISOString();
    workspace.recordEvents("hoist", []);
    const page = await openSite(test, "unwitnessed", { to });
    await waitForText(page, "Complete: 1 robot covered");
    const json = { error: "no cosignature", proven: [], attested: [], unwitnessed: [], missing: [] };
    await page.route("**/v1/verify", (route) => route.fulfill({ json }));
    await page.reload();
    await waitForText(page, "Proof does not verify");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForText(page, "Proof verified");
  });

  it("drops a caveat that no longer holds", async (test) => {
    createSite("caveat", ["lift"]);
    const to = new Date().toISOString();
    workspace.recordEvents("lift", []);
    const page = await openSite(test, "caveat", { to });
    await waitForText(page, "Complete: 1 robot covered");
    await page.route("**/v1/timeline?*", async (route) => {
      const headers = { ...route.request().headers(), "accept-encoding": "identity" };
      const body = await (await route.fetch({ headers })).body();
      const headerEnd = 4 + body.readUInt32LE();
      const header = JSON.parse(body.toString("utf8", 4, headerEnd));
      header.summary.warnings.push({ kind: "order_unconfirmed", severity: "caution", message: "Unconfirmed." });
      // The columns start at a multiple of 8 bytes.
      const [text, prefix] = [JSON.stringify(header), Buffer.alloc(4)];
      const paddedText = text.padEnd(Math.ceil(text.length / 8) * 8 + 4);
      prefix.writeUInt32LE(paddedText.length);
      const columns = body.subarray(Math.ceil(headerEnd / 8) * 8);
      await route.fulfill({ body: Buffer.concat([prefix, Buffer.from(paddedText), columns]) });
    });
    await page.reload();
    await waitForText(page, "Coverage has caveats");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForText(page, "Complete: 1 robot covered");
  });

  it("shows a further branch of a fork", async (test) => {
    createSite("cloned", ["first"]);
    workspace.recordEvents("first", [{ type: "shared" }]);
    for (const copy of ["second", "third"]) {
      cpSync(workspace.getPath("first"), workspace.getPath(copy), { recursive: true });
    }
    workspace.recordEvents("third", [{ type: "third", urgent: true }], "--offline");
    const to = new Date().toISOString();
    for (const type of ["first", "second"]) workspace.recordEvents(type, [{ type }]);
    const page = await openSite(test, "cloned", { to });
    await waitForText(page, "conflicting histories");
    workspace.runCommand(["robot", "salvage", "third"]);
    await waitForText(getRegion(page, "Events"), "third");
  });

  it("offers a hold again after the release", async (test) => {
    createSite("held", []);
    const page = await openSite(test, "held");
    await clickButton(page, "Place a hold");
    const name = await page.locator(".badge.success span").innerText();
    workspace.runCommand(["hold", "release", name]);
    await waitForText(page, "Place a hold");
  });

  it("shows the failure of a closed export, and saves no file after a sign-out", async (test) => {
    createSite("exports", ["press"]);
    const page = await openSite(test, "exports");
    /** Starts a download and closes the dialog. */
    const requestReport = async () => {
      const route = new Promise((resolve) => page.route("**/v1/report", resolve, { times: 1 }));
      await clickButton(page, "Export…");
      await clickButton(page, "Download report");
      await page.keyboard.press("Escape");
      return route;
    };
    await (await requestReport()).fulfill({ status: 503, json: { code: "unavailable", message: "no quorum" } });
    await waitForText(page, "Download report failed: no quorum");
    let downloadCount = 0;
    page.on("download", () => downloadCount++);
    const route = await requestReport();
    await clickButton(page, "Sign out");
    await route.continue();
    await waitForText(page, "Download report failed: You signed out");
    assert.equal(downloadCount, 0);
  });

  it("gives up on a request without an answer, and can try again", async (test) => {
    createSite("hung", []);
    const page = await openRoute(test, "/fleet", { site: "hung" });
    await waitForText(page, "No robots");
    await page.clock.install();
    await page.route("**/v1/timeline?*", () => {});
    await page.goto(`${cluster.pageUrl}#/incident?site=hung&from=${startTime}&to=${startTime}`);
    // The banner shows that the caller has been read, so the timeline is the request that is awaited.
    await waitForText(page.locator("nav [aria-current]"), "Investigate");
    await page.clock.fastForward(90_000);
    await waitForText(page.getByRole("alert"), "The server sent nothing for 90 s");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await clickButton(page, "Try again");
    await waitForText(page, "No robots in this window");
  });

  it("replaces its data with the sign-in once the token is refused", async (test) => {
    createSite("expiring", ["scanner"]);
    workspace.recordEvents("scanner", [{ type: "badge-read" }]);
    const token = workspace.runCommand(["token", "create", "leaver", "--role", "investigator"]).trim();
    const pages = [
      await openSite(test, "expiring", { token }),
      await openRoute(test, "/fleet", { site: "expiring", token }),
    ];
    for (const page of pages) await waitForText(page, "scanner");
    const config = workspace.createClientConfig(token);
    const proxied = await openUrl(
      test,
      (await workspace.startServer(["view", "--config", config])).replace("#/", "#/fleet"),
    );
    await waitForText(proxied, "As of");

    /** @type {{tokens: {id: string, name: string}[]}} */
    const { tokens } = JSON.parse(workspace.runCommand(["token", "list", "--format", "json"]));
    workspace.runCommand(["token", "revoke", String(tokens.find(({ name }) => name === "leaver")?.id)]);
    for (const page of pages) {
      await waitForText(page, "The token was refused");
      assert.doesNotMatch(await page.content(), /badge-read|scanner|leaver/);
    }
    await waitForText(proxied, "The cluster refused your credential");
    const newTab = await pages[0].context().newPage();
    await newTab.goto(cluster.pageUrl);
    await waitForText(newTab, "API token");
    assert.equal(await newTab.getByText("The token was refused").count(), 0);
    await pages[0].getByLabel("API token").fill(cluster.token);
    await clickButton(pages[0], "Sign in");
    await waitForText(pages[0], "badge-read");
  });

  it("shows a revoked robot as revoked, also while it is connected", async (test) => {
    createSite("theft", ["stolen"]);
    workspace.startAgent("stolen");
    const page = await openRoute(test, "/fleet", { site: "theft" });
    await page.getByRole("row", { name: /^stolen ● online/ }).waitFor();
    workspace.runCommand(["robot", "revoke", "stolen", "--reason", "theft"]);
    await page.getByRole("row", { name: /^stolen × revoked/ }).waitFor();
  });

  it("names the node that leaves a robot's connection unknown", async (test) => {
    createSite("outage", ["parked"]);
    const page = await openRoute(test, "/fleet", { site: "outage" });
    await page.getByRole("row", { name: /^parked ○ offline/ }).waitFor();
    const { name, pid } = workspace.listNodes()[2];
    process.kill(pid, "SIGKILL");
    await waitForText(page, `Offline, or connected to ${name}, which did not answer`);
  });
});
