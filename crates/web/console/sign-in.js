// Who is signed in, and what ends that. Nothing of a sign-in is left for the browser's next user.
//
// A page in the tab's history has its own copy of what it showed, and perhaps of the tab's storage. It
// cannot learn of a sign-out at another gateway. So a sign-in outlasts a reload of its page, and nothing else.

const [TOKEN, ROUND, REASON] = ["token", "sign-in", "signed out"];

/**
 * Each sign-out begins a new round, and a sign-in is good only in its own. The round is a random number
 * in a cookie, which every tab sees, and so do the gateways on the other ports of this host.
 */
const currentRound = () => document.cookie.match(/(?:^|; )skyweave-round=([^;]*)/)?.[1];
const beginRound = () => (document.cookie = `skyweave-round=${Math.random()}; SameSite=Strict`);

const isHeld = () => sessionStorage.getItem(TOKEN) !== null;

export const token = {
  hasEnded: () => isHeld() && sessionStorage.getItem(ROUND) !== currentRound(),
  get: () => (token.hasEnded() ? null : sessionStorage.getItem(TOKEN)),
  set(text) {
    if (!currentRound()) beginRound();
    sessionStorage.setItem(ROUND, currentRound());
    sessionStorage.setItem(TOKEN, text);
  },
};

/** Loads the page anew, with nothing left of its last user. The form then gives the `reason`. */
export function startAfresh(reason) {
  document.querySelector("main").hidden = true;
  sessionStorage.clear();
  sessionStorage.setItem(REASON, reason);
  location.replace(location.pathname);
  return new Promise(() => {});
}

/** The same, and it ends every other sign-in to this host in this browser. */
export function signOut() {
  beginRound();
  return startAfresh("");
}

/** Why the page was loaded anew, which is told once. */
export function takeReason() {
  const reason = sessionStorage.getItem(REASON) ?? "";
  sessionStorage.removeItem(REASON);
  return reason;
}

// This runs before any panel has read the tab's storage.
const isReloaded = () => performance.getEntriesByType("navigation")[0]?.type === "reload";
if (isHeld() && (!isReloaded() || token.hasEnded())) sessionStorage.clear();

// A page that the browser keeps whole is emptied as it is left, and loaded anew if it is shown again.
addEventListener("pagehide", ({ persisted }) => persisted && document.body.replaceChildren());
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  if (isHeld()) sessionStorage.clear();
  location.replace(location.pathname);
});
