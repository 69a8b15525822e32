// What readers with another role, a bundle, a phone or a printer get.

import assert from "node:assert/strict";
import { before, describe, it } from "node:test";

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
    assert.match(appendix, new RegExp(`<td>cart-7</td>.*${robots.join(", ")}`));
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
