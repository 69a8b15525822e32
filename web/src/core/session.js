// Keeps the bearer token for the life of the tab. A new tab gets it from an open one, so that a
// shared link opens without another sign-in, and the token is never in persistent storage.

const STORAGE_KEY = "cbb-token";
/**
 * Changes at each sign-out. A token is valid only with the value that it was stored with, so a tab
 * that was suspended, discarded or on another site at that moment is signed out too.
 */
const EPOCH_KEY = "cbb-session-epoch";
const REPLY_TIMEOUT_MS = 150;

const channel = new BroadcastChannel("cbb-session");
channel.addEventListener("message", ({ data }) => {
  const token = getToken();
  if (data.kind === "request" && token) channel.postMessage({ kind: "reply", token, epoch: getEpoch() });
  if (data.kind === "reply" && !token && data.epoch === getEpoch()) setToken(data.token);
});

function getEpoch() {
  return localStorage.getItem(EPOCH_KEY) ?? "";
}

export function getToken() {
  if (sessionStorage.getItem(EPOCH_KEY) !== getEpoch()) sessionStorage.removeItem(STORAGE_KEY);
  return sessionStorage.getItem(STORAGE_KEY);
}

/** @param {string | null} token `null` signs every tab out. */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(STORAGE_KEY);
    localStorage.setItem(EPOCH_KEY, String(Number(getEpoch()) + 1));
  } else {
    sessionStorage.setItem(STORAGE_KEY, token);
    sessionStorage.setItem(EPOCH_KEY, getEpoch());
  }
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
