// The console: it signs in if it must, and then keeps its panels up to date while it can be seen.

import { hasChoices, keepChoices } from "./choices.js";
import { byId } from "./elements.js";
import { NO_ANSWER, askJson, inPlainWords, token } from "./gateway.js";
import { MatchPanel } from "./match.js";
import { showNodes } from "./nodes.js";
import { SkyPanel } from "./sky.js";
import { say, showStatus } from "./status.js";
import { TonightPanel } from "./tonight.js";

const REFRESH_MS = 2000;
const PATIENCE_MS = 20_000;
/** A gateway that is frozen or cut off refuses nothing, so its silence must be noticed. */
const LATE_MS = 6000;
const SIGNED_OUT = "signed out";

for (const form of ["map-options", "match-form"]) keepChoices(byId(form));
keepChoices(byId("every-column").parentElement);

const panels = document.querySelector("main");
const sky = new SkyPanel((direction) => match.pick(direction));
const match = new MatchPanel((cone) => sky.map.showCone(cone));
const tonight = new TonightPanel();

async function refresh() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const late = setTimeout(showStale, LATE_MS, NO_ANSWER);
  const overview = await askJson("overview", {}, signal).finally(() => clearTimeout(late));
  [panels.hidden, panels.className, byId("sign-out").hidden] = [false, "", !token.get()];
  const largestFirst = overview.catalogs
    .toSorted((a, b) => b.rows - a.rows)
    .map(({ name }) => name);
  showStatus(overview);
  showNodes(overview);
  sky.show(overview, largestFirst);
  match.show(overview, largestFirst);
  await tonight.show(overview, signal);
}

function showStale(reason) {
  panels.className = "stale";
  say("bad", [reason, "What you see may be out of date. Any other gateway has the same console."]);
}

/** Loads the page anew, with nothing left of its last user. The form then gives the `reason`. */
function signOut(reason) {
  panels.hidden = true;
  token.forget();
  sessionStorage.clear();
  sessionStorage.setItem(SIGNED_OUT, reason);
  // After a reload, some browsers would fill the forms in again.
  location.replace(location.pathname);
  return new Promise(() => {});
}

function signIn(refusal) {
  const reason = token.get() ? refusal.message : (sessionStorage.getItem(SIGNED_OUT) ?? "");
  if (!panels.hidden || hasChoices()) return signOut(reason);
  sessionStorage.removeItem(SIGNED_OUT);
  say("", []);
  byId("sign-in-problem").textContent = reason;
  [panels.hidden, byId("sign-in").hidden] = [true, false];
  byId("token").focus();
  token.forget();
  return new Promise((resolve) => {
    byId("sign-in").onsubmit = (event) => {
      event.preventDefault();
      token.set(byId("token").value.trim());
      [byId("token").value, byId("sign-in").hidden] = ["", true];
      resolve();
    };
  });
}

byId("sign-out").onclick = () => signOut("");
addEventListener("pageshow", () => token.hasEnded() && signOut(""));

for (;;) {
  try {
    await refresh();
  } catch (problem) {
    if (problem.wantsToken) {
      await signIn(problem);
      continue;
    }
    showStale(inPlainWords(problem));
  }
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  // A tab that is hidden is given no frames, and so asks nothing.
  await new Promise(requestAnimationFrame);
}
