// Runs `cbb` from PATH in a temporary directory, as a user does.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

export const TRUST_ROOT = ["--trust-root", "cluster/trust-root.json"];

export class Workspace {
  directory = mkdtempSync(join(tmpdir(), "cbb-web-"));
  #options = { cwd: this.directory, env: { ...process.env, CBB_CONFIG: "cluster/client.toml" } };
  /** @type {(() => unknown)[]} */
  #cleanups = [() => rmSync(this.directory, { recursive: true })];

  /** @param {string} name */
  getPath(name) {
    return join(this.directory, name);
  }

  /**
   * Returns the standard output, and throws unless the exit status is 0.
   * @param {string[]} commandArguments
   * @param {string} [input]
   */
  runCommand(commandArguments, input = "") {
    // In a socket, a line would wait for the start of an agent, which declares a wait above 0.5 s as an `overflow`.
    const path = this.getPath("stdin.txt");
    writeFileSync(path, input);
    const descriptor = openSync(path, "r");
    try {
      return execFileSync("cbb", commandArguments, {
        ...this.#options,
        encoding: "utf8",
        stdio: [descriptor, "pipe", "pipe"],
        timeout: 600_000,
        maxBuffer: Infinity,
      });
    } finally {
      closeSync(descriptor);
    }
  }

  /** @param {string[]} commandArguments */
  #startProcess(commandArguments) {
    const child = spawn("cbb", commandArguments, { ...this.#options, stdio: ["pipe", "pipe", "inherit"] });
    const exit = once(child, "exit");
    this.#cleanups.push(() => child.kill() && exit);
    return { child, exit };
  }

  /**
   * Starts a command that serves the page, and returns the link that it prints.
   * @param {string[]} commandArguments
   * @returns {Promise<string>}
   */
  startServer(commandArguments) {
    const { child, exit } = this.#startProcess(commandArguments);
    return new Promise((resolve, reject) => {
      createInterface(child.stdout).on("line", (line) => /^\s*http:\S+token=/.test(line) && resolve(line.trim()));
      exit.then(([status]) => reject(new Error(`cbb ${commandArguments[0]} exited with status ${status}`)), reject);
    });
  }

  /** @returns {{name: string, pid: number, loopback_address: string}[]} */
  listNodes() {
    return JSON.parse(this.runCommand(["cluster", "status", "--data-dir", "cluster", "--format", "json"])).nodes;
  }

  /** Starts three nodes, and returns the address of the first one's page. */
  startCluster() {
    this.#cleanups.push(() => this.runCommand(["cluster", "stop", "--data-dir", "cluster"]));
    this.runCommand(["cluster", "start", "--data-dir", "cluster"]);
    return `http://${this.listNodes()[0].loopback_address}/`;
  }

  /**
   * @param {string} role
   * @param {string[]} options
   */
  createToken(role, ...options) {
    return this.runCommand(["token", "create", `${role}-user`, "--role", role, ...options]).trim();
  }

  /**
   * Records `events` in one run of the agent, and returns their receipts.
   * @param {string} robotDirectory
   * @param {object[]} events
   * @param {string[]} options
   * @returns {{sequence: number, hash: string, token: string}[]}
   */
  recordEvents(robotDirectory, events, ...options) {
    const input = events.map((event) => `${JSON.stringify(event)}\n`).join("");
    const output = this.runCommand(["agent", "--robot-dir", robotDirectory, "--stdio", ...options], input);
    return output
      .split("\n")
      .filter((line) => line.includes('"token"'))
      .map((line) => JSON.parse(line));
  }

  /**
   * Keeps a robot connected until the clean-up.
   * @param {string} robotDirectory
   */
  startAgent(robotDirectory) {
    this.#startProcess(["agent", "--robot-dir", robotDirectory, "--stdio"]);
  }

  /**
   * Writes a `client.toml` with `token`, and returns its path.
   * @param {string} token
   */
  createClientConfig(token) {
    const [text, path] = [
      readFileSync(this.getPath("cluster/client.toml"), "utf8"),
      this.getPath("cluster/other.toml"),
    ];
    writeFileSync(path, text.replace(/^token = .*$/m, `token = "${token}"`), { mode: 0o600 });
    return path;
  }

  async cleanUp() {
    for (const cleanup of this.#cleanups.reverse()) await cleanup();
  }
}
