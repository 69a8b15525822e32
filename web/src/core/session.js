// Keeps the bearer token for the life of the tab. A new tab gets it from an open one, so that a
// shared link opens without another sign-in, and the token is never in persistent storage.

const STORAGE_KEY = "cbb-token";
const REPLY_TIMEOUT_MS = 150;

const channel = new BroadcastChannel("cbb-session");
channel.addEventListener("message", ({ data }) => {
  if (data.kind === "request" && getToken()) channel.postMessage({ kind: "reply", token: getToken() });
  if (data.kind === "reply" && !getToken()) setToken(data.token);
  if (data.kind === "sign-out") sessionStorage.removeItem(STORAGE_KEY);
});

export function getToken() {
  return sessionStorage.getItem(STORAGE_KEY);
}

/** @param {string | null} token `null` signs every tab out. */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(STORAGE_KEY);
    channel.postMessage({ kind: "sign-out" });
  } else {
    sessionStorage.setItem(STORAGE_KEY, token);
  }
}

/** Asks the other tabs for the token, unless this tab has one. */
export async function restoreToken() {
  if (getToken()) return;
  channel.postMessage({ kind: "request" });
  await new Promise((resolve) => {
    channel.addEventListener("message", resolve, { once: true });
    setTimeout(resolve, REPLY_TIMEOUT_MS);
  });
}
