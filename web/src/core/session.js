// Keeps the bearer token for the life of the tab. A new tab gets it from an open one, so that a
// shared link opens without another sign-in, and the token is never in persistent storage.

const STORAGE_KEY = "cbb-token";
/**
 * Changes at each sign-out. A token is valid only with the value that it was stored with, so a tab
 * that was suspended, discarded or on another site at that moment is signed out too.
 */
const EPOCH_KEY = "cbb-session-epoch";
const REPLY_TIMEOUT_MS = 150;
/** Starts the keys of the text that a user has typed and not sent. */
export const DRAFT_KEY_PREFIX = "cbb-draft:";

/** @type {string | null} */
let refusedToken = null;

const channel = new BroadcastChannel("cbb-session");
channel.addEventListener("message", ({ data }) => {
  const token = getToken();
  if (data.kind === "refusal") refusedToken = data.token;
  if (data.kind === "request" && token && token !== refusedToken)
    channel.postMessage({ kind: "reply", token, epoch: getEpoch() });
  if (data.kind === "reply" && !token && data.epoch === getEpoch()) setToken(data.token);
});

function getEpoch() {
  return localStorage.getItem(EPOCH_KEY) ?? "";
}

function clearSession() {
  const draftKeys = Object.keys(sessionStorage).filter((key) => key.startsWith(DRAFT_KEY_PREFIX));
  for (const key of [STORAGE_KEY, ...draftKeys]) sessionStorage.removeItem(key);
}

export function getToken() {
  if (sessionStorage.getItem(EPOCH_KEY) !== getEpoch()) clearSession();
  return sessionStorage.getItem(STORAGE_KEY);
}

/** @param {string | null} token `null` signs every tab out. */
export function setToken(token) {
  refusedToken = null;
  if (token === null) {
    clearSession();
    localStorage.setItem(EPOCH_KEY, String(Number(getEpoch()) + 1));
  } else {
    sessionStorage.setItem(STORAGE_KEY, token);
    sessionStorage.setItem(EPOCH_KEY, getEpoch());
  }
}

/**
 * Keeps every tab from passing `token` on. They keep it, since another node can accept it.
 * @param {string | null} token
 */
export function markTokenAsRefused(token) {
  if (token === null) return;
  refusedToken = token;
  channel.postMessage({ kind: "refusal", token });
}

/** @param {() => void} listener Is called when this tab learns that another has signed out. */
export function listenForSignOut(listener) {
  addEventListener("storage", ({ key }) => key === EPOCH_KEY && !getToken() && listener());
  addEventListener("pageshow", ({ persisted }) => persisted && !getToken() && listener());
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
