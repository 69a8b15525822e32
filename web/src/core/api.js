// Calls the HTTP API of the origin that served the page.

import { getToken, markTokenAsRefused } from "./session.js";

/** How long a server may stay silent. A `POST` gets longer than a search, which a node ends after 60 s. */
const SILENCE_TIMEOUTS_MS = { GET: 30_000, POST: 90_000 };
/** The end of a refusal that is written for the command line. */
const COMMAND_HINT = /; `cbb \w+ list` shows the \w+$/;

/** @typedef {{message: string, realm: string | null}} CredentialRefusal */
/** @typedef {(chunk: Uint8Array) => void} ChunkListener Takes the body of a successful response as it arrives. */

/** @type {(refusal: CredentialRefusal) => void} */
let refusalListener = () => {};

/** A refusal or a failed connection. */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {typeof refusalListener} listener Is called when any request finds that the credential is not valid. */
export function listenForRefusal(listener) {
  refusalListener = listener;
}

/**
 * Returns the response with its whole body, or throws once the server has sent nothing for `timeoutMs`.
 * @param {string} url
 * @param {RequestInit} options
 * @param {number} timeoutMs
 * @param {ChunkListener} [listener]
 */
async function fetchWithTimeout(url, options, timeoutMs, listener) {
  const timeout = new AbortController();
  let timer = 0;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = window.setTimeout(() => timeout.abort(), timeoutMs);
  };
  try {
    restartTimer();
    const signal = AbortSignal.any([timeout.signal, options.signal ?? timeout.signal]);
    const response = await fetch(url, { ...options, signal });
    const reader = response.body?.getReader();
    /** @type {Uint8Array[]} */
    const chunks = [];
    for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
      if (listener && response.ok) listener(chunk.value);
      else chunks.push(chunk.value);
      restartTimer();
    }
    // Unlike a `Blob`, a stream does not copy the chunks to another process.
    const body = new ReadableStream({
      start(controller) {
        chunks.forEach((chunk) => controller.enqueue(chunk));
        controller.close();
      },
    });
    return new Response(chunks.length > 0 ? body : null, response);
  } catch {
    throw timeout.signal.aborted
      ? new ApiError("timeout", `The server sent nothing for ${timeoutMs / 1000} s. Try again, or use another node.`)
      : new ApiError("unreachable", "The server did not answer. Check your connection and that it is running.");
  } finally {
    clearTimeout(timer);
  }
}

/**
 * @param {string} route The path below `/v1/`.
 * @param {RequestInit & {method: "GET" | "POST"}} options
 * @param {ChunkListener} [listener]
 */
async function sendRequest(route, options, listener) {
  const token = getToken();
  const headers = { authorization: `Bearer ${token ?? ""}`, "content-type": "application/json" };
  const timeoutMs = SILENCE_TIMEOUTS_MS[options.method];
  const response = await fetchWithTimeout(`v1/${route}`, { ...options, headers }, timeoutMs, listener);
  if (response.ok && token !== getToken()) throw new ApiError("unauthenticated", "You signed out meanwhile.");
  if (response.ok) return response;
  const { code = "internal", message = `HTTP ${response.status}` } = await response.json().catch(() => ({}));
  if (response.status === 401 && token === getToken()) {
    const realm = /realm="(.*?)"/.exec(response.headers.get("www-authenticate") ?? "")?.[1] ?? null;
    markTokenAsRefused(token);
    refusalListener({ message, realm });
  }
  throw new ApiError(code, message.replace(COMMAND_HINT, ""));
}

/**
 * @param {string} route
 * @param {object} body
 * @param {AbortSignal} [signal]
 * @param {ChunkListener} [listener]
 */
export function postRequest(route, body, signal, listener) {
  return sendRequest(route, { method: "POST", body: JSON.stringify(body), signal }, listener);
}

/**
 * @template T
 * @param {string} route
 * @param {object} body
 * @param {AbortSignal} [signal]
 * @returns {Promise<T>}
 */
export async function postJson(route, body, signal) {
  return (await postRequest(route, body, signal)).json();
}

/**
 * @template T
 * @param {string} route
 * @param {Record<string, string>} parameters
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function getJson(route, parameters, signal) {
  return (await sendRequest(`${route}?${new URLSearchParams(parameters)}`, { method: "GET", signal })).json();
}

/**
 * Returns a function that gets the document of `route`, or `null` if it equals the last one. Only a change is audited.
 * @param {string} route
 * @param {Record<string, string>} parameters
 * @param {AbortSignal} signal
 */
export function createPoller(route, parameters, signal) {
  let knownTag = "";
  return async () => {
    const query = new URLSearchParams({ ...parameters, known_tag: knownTag });
    const response = await sendRequest(`${route}?${query}`, { method: "GET", signal });
    // `cbb view` passes on the empty response without its status 204.
    if (!response.headers.has("content-type")) return null;
    knownTag = response.headers.get("etag") ?? "";
    return response.json();
  };
}
