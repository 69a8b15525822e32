// Calls the HTTP API of the origin that served the page.

import { getToken } from "./session.js";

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

/**
 * @param {string} route The path below `/v1/`.
 * @param {RequestInit} options
 */
async function sendRequest(route, options) {
  const headers = { authorization: `Bearer ${getToken() ?? ""}`, "content-type": "application/json" };
  const response = await fetch(`v1/${route}`, { ...options, headers }).catch(() => {
    throw new ApiError("unreachable", "The server did not answer. Check your connection and that it is running.");
  });
  if (!response.ok) {
    const refusal = await response.json().catch(() => ({ code: "internal", message: `HTTP ${response.status}` }));
    throw new ApiError(refusal.code, refusal.message);
  }
  return response;
}

/**
 * @param {string} route
 * @param {object} body
 * @param {AbortSignal} [signal]
 */
export function postRequest(route, body, signal) {
  return sendRequest(route, { method: "POST", body: JSON.stringify(body), signal });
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
  return (await sendRequest(`${route}?${new URLSearchParams(parameters)}`, { signal })).json();
}
