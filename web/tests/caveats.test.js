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
      const warning = {
        kind: "robots_incomplete",
        severity: "incomplete",
        message: "The record of 1 robot is incomplete.",
      };
      await route.fulfill({ json: { ...json, warnings: [...json.warnings, warning] } });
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

  it("are the same in the page and the report", async (test) => {
    createSite("mistyped", ["lift"]);
    workspace.recordEvents("lift", [{ type: "brake" }]);
    const to = new Date().toISOString();
    workspace.recordEvents("lift", []);
    workspace.runCommand(["robot", "enroll", "absent", "--site", "mistyped", "--robot-dir", "absent"]);
    for (const [query, caveat] of [
      ["type=brkae", "No stored event has this type: brkae."],
      ["robot=lift&robot=absent", "Not at this site during the window: absent."],
    ]) {
      const page = await openSite(test, "mistyped", { to });
      await waitForText(page, "Complete: 1 robot covered");
      assert.match(await downloadReport(page), /The record is complete/);
      await page.goto(`${page.url()}&${query}`);
      await waitForText(page, caveat);
      const report = await downloadReport(page);
      assert.ok(report.includes(caveat) && !report.includes("The record is complete"), query);
    }
  });

  it("qualify the list of findings", async (test) => {
    createSite("defects", []);
    const page = await openRoute(test, "/fleet", { site: "defects" });
    const findings = Array(101).fill({ kind: "gap", robot: "cart", detail: "", blames_robot: false });
    const message = "Further gap findings of cart are not recorded.";
    const json = { findings, warnings: [{ kind: "finding_limit_reached", severity: "incomplete", message }] };
    await page.route("**/v1/findings?*", (route) => route.fulfill({ json }));
    await page.reload();
    await waitForText(page, "These are only the latest 100 of 101");
    await waitForText(page, "Further gap findings of cart are not recorded");
  });

  it("leave no folded cause out among other robots' events of its type", async (test) => {
    createSite("crowded", ["busy", "quiet"]);
    const createScans = (/** @type {number} */ length) => Array.from({ length }, () => ({ type: "scan" }));
    workspace.recordEvents("quiet", createScans(8));
    const { token } = workspace.recordEvents("busy", createScans(150))[149];
    const events = [{ type: "heard", citations: [token] }, ...createScans(2), { type: "collision", urgent: true }];
    const { sequence } = workspace.recordEvents("quiet", events)[3];
    const page = await openSite(test, "crowded", { event: `quiet:${sequence}` });
    const fold = page.locator("details.fold", { hasText: "9 more scan events of quiet" });
    await fold.locator("summary").click();
    await fold.locator("li").first().waitFor();
    assert.equal(await fold.locator("li").count(), 9);
  });
});
