// The list of cases, and what the people who work on one case share.

import assert from "node:assert/strict";
import { describe, it } from "node:test";

import {
  assertAccessible,
  assertCanvasDraws,
  clickButton,
  downloadFile,
  getRegion,
  listEventTypes,
  waitForText,
} from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";
import { TRUST_ROOT } from "./support/workspace.js";

/** @import { Page } from "playwright-core" */

describe("cases", () => {
  const { workspace, cluster, createSite, openRoute, openSite, openUrl } = setUpCluster();
  const showCase = (/** @type {string} */ name) =>
    JSON.parse(workspace.runCommand(["case", "show", name, "--format", "json"]));
  /**
   * @param {Page} page
   * @param {string[]} expected
   */
  async function waitForKeyEvents(page, expected) {
    while (String(await listEventTypes(page, "Key events")) !== String(expected)) await page.waitForTimeout(100);
  }

  it("lists a collision's case by itself, and shares its pins and notes", { timeout: 300_000 }, async (test) => {
    createSite("plant", ["cart"]);
    workspace.runCommand(["trigger", "create", "crash", "--type", "collision", "--after", "1s"]);
    const alice = await openRoute(test, "/cases", {});
    await waitForText(alice, "No cases");
    const routine = Array.from({ length: 20 }, () => ({ type: "odometry", zone: "dock-7" }));
    const receipts = workspace.recordEvents("cart", [...routine, { type: "collision", urgent: true }]);
    workspace.startAgent("cart");
    await waitForText(alice, "crash: cart");
    await waitForText(alice, "✓ Complete");
    await assertAccessible(alice);
    await alice.getByRole("link", { name: /^crash-/ }).click();
    await waitForKeyEvents(alice, ["collision"]);
    const name = new URLSearchParams(alice.url().split("?")[1]).get("case") ?? "";

    // The second user works through `cbb view`.
    const config = workspace.createClientConfig(workspace.createToken("investigator"));
    const viewUrl = await workspace.startServer(["view", "--config", config]);
    const bob = await openUrl(test, viewUrl);
    await bob.getByRole("link", { name: "Cases" }).click();
    const link = await bob.getByRole("link", { name }).getAttribute("href");
    await bob.evaluate(
      (hash) => (location.hash = hash),
      `${link}`.replace(/event=.*/, `event=cart:${receipts[3].sequence}`),
    );
    await clickButton(getRegion(bob, "Inspector"), "Pin");
    await waitForKeyEvents(alice, ["odometry", "collision"]);
    assert.deepEqual(showCase(name).pins.length, 2);

    await clickButton(bob, "Case and notes (0)");
    await bob.getByLabel("New note").fill("<b>braked</b> late\nsecond line");
    await clickButton(bob, "Add note");
    await clickButton(alice, "Case and notes (1)");
    await waitForText(alice.getByRole("list", { name: "Notes" }), "<b>braked</b> late");
    assert.equal(showCase(name).notes[0].event.hash, receipts[3].hash);
    await assertAccessible(alice);
    await downloadFile(alice, "Download the case's bundle", workspace.getPath("case.cbb"));
    workspace.runCommand(["verify", "case.cbb", ...TRUST_ROOT]);

    alice.on("dialog", (dialog) => dialog.accept());
    await clickButton(alice, "Close the case");
    await waitForText(alice, "is not the owner");
    await clickButton(alice.getByRole("list", { name: "Notes" }), `cart:${receipts[3].sequence}`);
    await clickButton(getRegion(alice, "Inspector"), "Unpin");
    await clickButton(bob.getByRole("dialog", { name: "Case" }), "Close");
    await waitForKeyEvents(bob, ["collision"]);

    workspace.runCommand(["case", "close", name]);
    await waitForText(bob, "Closed");
    await clickButton(getRegion(bob, "Inspector"), "Pin");
    await waitForText(bob, "The pin was not saved");
    await waitForKeyEvents(bob, ["collision"]);
  });

  it("keeps pins when the question is edited or becomes a case", { timeout: 300_000 }, async (test) => {
    createSite("depot", ["lift"]);
    const [, stop] = workspace.recordEvents("lift", [{ type: "start", zone: "bay" }, { type: "stop" }]);
    const page = await openSite(test, "depot", { zone: "bay", event: `lift:${stop.sequence}` });
    await clickButton(getRegion(page, "Inspector"), "Unpin");
    await page.getByRole("link", { name: "Edit question" }).click();
    await clickButton(page, "Investigate");
    assert.deepEqual(await listEventTypes(page, "Key events"), ["start"]);

    await clickButton(page, "Open a case…");
    await page.getByLabel("Name", { exact: true }).fill("claim #1 & more");
    await clickButton(page, "Open the case");
    await waitForText(page, "Held, not saved");
    await waitForKeyEvents(page, ["start"]);
    assert.equal(showCase("claim #1 & more").owner, "investigator-user");

    await page.getByRole("link", { name: "Edit question" }).click();
    await page.getByRole("button", { name: "Remove zone bay" }).waitFor();
    await page.getByLabel("Site", { exact: false }).first().selectOption("plant");
    await page.waitForURL(/site=plant/);
    assert.doesNotMatch(page.url(), /zone=|pin=/);
  });

  it("keeps a typed note across a new sign-in, but not across a sign-out", async (test) => {
    createSite("yard", ["tug"]);
    const page = await openSite(test, "yard");
    const readNote = async () => {
      await clickButton(page, "Export…");
      return page.getByLabel("Note", { exact: true }).inputValue();
    };
    const signIn = async () => {
      await page.getByLabel(/token/i).fill(cluster.token);
      await clickButton(page, "Sign in");
    };
    await readNote();
    await page.getByLabel("Note", { exact: true }).fill("my account");
    await page.route("**/v1/export", (route) => route.fulfill({ status: 401, json: { message: "expired" } }));
    await clickButton(page, "Download bundle");
    await signIn();
    assert.equal(await readNote(), "my account");
    await page.keyboard.press("Escape");
    await clickButton(page, "Sign out");
    await signIn();
    assert.equal(await readNote(), "");
  });

  it("lists more urgent events on request, and keeps robots' names beside wide clock errors", async (test) => {
    createSite("busy", ["cart-with-name"]);
    const stops = Array.from({ length: 20 }, () => ({ type: "stop", urgent: true }));
    workspace.recordEvents("cart-with-name", stops);
    const page = await openRoute(test, "/", { site: "busy" });
    await clickButton(page, "Show more");
    await getRegion(page, "Recent urgent events").getByRole("listitem").nth(19).waitFor();

    const incident = await openSite(test, "busy", { clock: "robot" });
    await assertCanvasDraws(getRegion(incident, "Timeline"), ["cart-with-name"]);
  });
});
