// The page says what the commands say about an incomplete record.

import assert from "node:assert/strict";
import { describe, it } from "node:test";

import { clickButton, getRegion, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";

describe("caveats", () => {
  const { workspace, createSite, openRoute, openSite, downloadReport } = setUpCluster();

  it("qualify the list of urgent events", async (test) => {
    createSite("urgent", ["cart"]);
    const page = await openRoute(test, "/", { site: "urgent" });
    await waitForText(page, "No urgent events");
    await page.route("**/v1/search", async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({
        json: { ...json, possibly_incomplete: [{ robot: "cart", reason: "replicas_unavailable" }] },
      });
    });
    await page.reload();
    await waitForText(page, "The record of 1 robot is incomplete");
    assert.equal(await page.getByText("No urgent events").count(), 0);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    workspace.recordEvents(
      "cart",
      Array.from({ length: 13 }, () => ({ type: "stop", urgent: true })),
    );
    await page.reload();
    await waitForText(page, "These are only the latest 12");
  });

  it("qualify the causes of an event with a pending citation", async (test) => {
    createSite("pending", ["gate", "tug"]);
    const output = workspace.runCommand(["agent", "--stdio", "--offline", "--robot-dir", "gate"], '{"type": "open"}\n');
    workspace.recordEvents("tug", [{ type: "collision", urgent: true, citations: [JSON.parse(output).token] }]);
    const page = await openSite(test, "pending");
    await clickButton(getRegion(page, "Events"), /^\d collision/);
    await waitForText(page, "Causes may be missing");
  });

  it("are in the report of a mistyped type", { todo: "a known issue, expected to fail" }, async (test) => {
    createSite("mistyped", ["lift"]);
    workspace.recordEvents("lift", [{ type: "brake" }]);
    const to = new Date().toISOString();
    workspace.recordEvents("lift", []);
    const report = await downloadReport(await openSite(test, "mistyped", { to, type: "brkae" }));
    assert.ok(!report.includes("The record is complete"), "the report calls the record complete");
  });
});
