// What the page does with a question that is being typed, or that is mistaken.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { before, describe, it } from "node:test";

import { assertAccessible, assertCanvasDraws, clickButton, waitForText } from "./support/browser.js";
import { setUpCluster } from "./support/cluster.js";

/** @import { Page } from "playwright-core" */

/**
 * @param {Page} page
 * @param {Record<string, string>} values By the labels of their fields.
 */
async function fillFields(page, values) {
  for (const [label, value] of Object.entries(values)) await page.getByLabel(label, { exact: true }).fill(value);
}

describe("the question", () => {
  const { workspace, createSite, openRoute, openSite, downloadReport } = setUpCluster();
  before(() => {
    createSite("north", ["cart"]);
    createSite("south", []);
  });

  it("survives Back, a reload and a change of site", async (test) => {
    const page = await openRoute(test, "/", { site: "north" });
    await page.getByText("Only some robots").click();
    await page.getByLabel("Around a point").check();
    const values = { Date: "2026-03-04", From: "10:00:01", To: "10:00:31", x: "3", y: "4", "Event types": "brake" };
    await fillFields(page, values);
    const assertValues = async () => {
      for (const [label, value] of Object.entries(values)) {
        assert.equal(await page.getByLabel(label, { exact: true }).inputValue(), value, label);
      }
    };
    await page.reload();
    await assertValues();
    await clickButton(page, "Investigate");
    await waitForText(page, "within 10 m of (3, 4)");
    await page.goBack();
    await assertValues();
    await page.getByRole("combobox", { name: "Site" }).selectOption("south");
    await page.locator("option[value=south][selected]").waitFor({ state: "attached" });
    await assertValues();
  });

  it("keeps the default window's instants in a site of another time zone", async (test) => {
    workspace.runCommand(["site", "create", "east", "--time-zone", "Asia/Tokyo"]);
    const page = await openRoute(test, "/", { site: "north" });
    await page.getByRole("combobox", { name: "Site" }).selectOption("east");
    await waitForText(page, "Asia/Tokyo");
    await clickButton(page, "Investigate");
    await page.waitForURL(/incident.*from=[^&]*Z/);
    const from = Date.parse(String(new URLSearchParams(page.url().split("?")[1]).get("from")));
    assert.ok(Math.abs(Date.now() - from) < 3_600_000, page.url());
  });

  it("offers the map of its window", async (test) => {
    const updateMap = (/** @type {string} */ command, /** @type {string} */ zone) => {
      const geometry = { type: "Polygon", coordinates: JSON.parse("[[[0, 0], [9, 0], [9, 4], [0, 4]]]") };
      writeFileSync(
        workspace.getPath("map.geojson"),
        JSON.stringify({ features: [{ properties: { zone }, geometry }] }),
      );
      workspace.runCommand(["site", command, "rebuilt", "--map", "map.geojson"]);
    };
    updateMap("create", "old-dock");
    updateMap("update", "new-dock");
    const page = await openRoute(test, "/", { site: "rebuilt", zone: "new-dock" });
    const warning = page.getByText("Not on the map of that time, so no pose was inside: new-dock");
    await fillFields(page, { Date: "2016-03-04", From: "10:00:00", To: "10:00:30" });
    await warning.waitFor();
    await assertCanvasDraws(page.locator("form"), ["old-dock"]);
    await fillFields(page, { Date: "2126-03-04" });
    await warning.waitFor({ state: "hidden" });
    await assertCanvasDraws(page.locator("form"), ["new-dock"]);
  });

  it("ends on the next day if it crosses midnight", async (test) => {
    const page = await openRoute(test, "/", { site: "north" });
    await fillFields(page, { Date: "2026-12-31", From: "23:59:50", To: "0:00:10" });
    await waitForText(page, "The window ends on 2027-01-01");
    await clickButton(page, "Investigate");
    await waitForText(page, "2026-12-31, 23:59:50 – 2027-01-01 00:00:10 Europe/Berlin (20 s)");
  });

  it("names a wrong field in the form's terms, also in a link", async (test) => {
    const form = await openRoute(test, "/", { site: "north" });
    for (const [date, from, to, expected] of [
      ["", "10:00:00", "10:00:30", "Choose the date on which the window starts."],
      ["2026-03-04", "10:00:30", "10:00:00", "To is earlier than From."],
      ["2026-03-04", "1000", "10:00:30", "Write From as 14:02:10"],
    ]) {
      await fillFields(form, { Date: date, From: from, To: to });
      await clickButton(form, "Investigate");
      await waitForText(form, expected);
      assert.doesNotMatch(form.url(), /incident/);
      await waitForText((await openSite(test, "north", { date, from, to })).getByRole("alert"), expected);
    }
  });

  it("opens no other site for an unknown one", async (test) => {
    for (const path of ["/", "/fleet"]) {
      const page = await openRoute(test, path, { site: "nort" });
      await waitForText(page.getByRole("alert"), 'There is no site "nort"');
      await assertAccessible(page);
      await page.getByRole("combobox", { name: "Site" }).selectOption("north");
      await page.getByRole("heading", { level: 1 }).waitFor();
    }
    const alert = (await openSite(test, "nort")).getByRole("alert");
    assert.match(await alert.innerText(), /unknown site "nort"\n/);
  });

  it("is not called complete if it names a year without robots", async (test) => {
    const times = { from: "10:00:00", to: "10:00:30" };
    const page = await openSite(test, "north", { date: "2016-03-04", ...times });
    await waitForText(page, "No robots in this window");
    await waitForText(page, "Check the date");
    assert.equal(await page.getByText("Complete").count(), 0);
    assert.match(await downloadReport(page), /▲ No robot of this question was at the site/);
    await waitForText(await openSite(test, "north", { date: "2126-03-04", ...times }), "The window is in the future");
  });
});
