// A cluster and a browser that the tests of one suite share.

import { readFileSync } from "node:fs";
import { after, before } from "node:test";

import { strFromU8, unzipSync } from "fflate";

import { clickButton, downloadFile, launchBrowser, openPage } from "./browser.js";
import { Workspace } from "./workspace.js";

/**
 * @import { TestContext } from "node:test"
 * @import { Browser, Page } from "playwright-core"
 */

/** Starts both before the enclosing suite, and stops them after it. `cluster` is filled in by then. */
export function setUpCluster() {
  const workspace = new Workspace();
  const startTime = new Date(Date.now() - 5000).toISOString();
  const cluster = { pageUrl: "", token: "" };
  /** @type {Browser} */
  let browser;
  before(async () => {
    browser = await launchBrowser();
    cluster.pageUrl = workspace.startCluster();
    cluster.token = workspace.createToken("investigator");
  });
  after(() => Promise.all([browser.close(), workspace.cleanUp()]));

  /**
   * @param {string} site
   * @param {string[]} robots Each gets a directory of its name.
   */
  function createSite(site, robots) {
    workspace.runCommand(["site", "create", site, "--time-zone", "Europe/Berlin"]);
    for (const robot of robots) workspace.runCommand(["robot", "enroll", robot, "--site", site, "--robot-dir", robot]);
  }

  /**
   * @param {TestContext} test
   * @param {string} url
   */
  const openUrl = (test, url) => openPage(test, browser, url);

  /**
   * Opens a page as an investigator, unless `parameters` has another token.
   * @param {TestContext} test
   * @param {string} path
   * @param {Record<string, string>} parameters
   */
  function openRoute(test, path, parameters) {
    return openUrl(test, `${cluster.pageUrl}#${path}?${new URLSearchParams({ token: cluster.token, ...parameters })}`);
  }

  /**
   * Opens everything that `site` has recorded until now.
   * @param {TestContext} test
   * @param {string} site
   * @param {Record<string, string>} [view]
   */
  function openSite(test, site, view = {}) {
    return openRoute(test, "/incident", { site, from: startTime, to: new Date().toISOString(), ...view });
  }

  /** @param {Page} page */
  async function downloadReport(page) {
    await clickButton(page, "Export…");
    await downloadFile(page, "Download report", workspace.getPath("report.zip"));
    return strFromU8(unzipSync(readFileSync(workspace.getPath("report.zip")))["report.html"]);
  }

  return { workspace, cluster, startTime, createSite, openUrl, openRoute, openSite, downloadReport };
}
