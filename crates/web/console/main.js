// The console: it signs in if it must, and then keeps its panels up to date while it can be seen.

import { hasChoices, keepChoices } from "./choices.js";
import { byId } from "./elements.js";
import { NO_ANSWER, askJson, inPlainWords } from "./gateway.js";
import { MatchPanel } from "./match.js";
import { showNodes } from "./nodes.js";
import { signOut, startAfresh, takeReason, token } from "./sign-in.js";
import { SkyPanel } from "./sky.js";
import { say, showStatus } from "./status.js";
import { TonightPanel } from "./tonight.js";

const REFRESH_MS = 2000;
const PATIENCE_MS = 20_000;
/** A gateway that is frozen or cut off refuses nothing, so its silence must be noticed. */
const LATE_MS = 6000;

for (const form of ["map-options", "match-form"]) keepChoices(byId(form));
keepChoices(byId("every-column").parentElement);

const panels = document.querySelector("main");
const sky = new SkyPanel((direction) => match.pick(direction));
const match = new MatchPanel((cone) => sky.map.showCone(cone));
const tonight = new TonightPanel();
let lastRefusal = takeReason();

async function refresh() {
  if (token.hasEnded()) await startAfresh("");
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const late = setTimeout(showStale, LATE_MS, NO_ANSWER);
  const overview = await askJson("overview", {}, signal).finally(() => clearTimeout(late));
  [panels.hidden, panels.className] = [false, ""];
  [byId("sign-out").hidden, byId("show-sign-in").hidden] = [!token.get(), Boolean(token.get())];
  if (lastRefusal && !token.get()) askForToken(lastRefusal);
  lastRefusal = "";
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

/** Shows the form, until a token has been given. */
function askForToken(reason) {
  byId("sign-in-problem").textContent = reason;
  byId("sign-in").hidden = false;
  byId("token").focus();
  return new Promise((resolve) => {
    byId("sign-in").onsubmit = (event) => {
      event.preventDefault();
      token.set(byId("token").value.trim());
      [byId("token").value, byId("sign-in").hidden] = ["", true];
      resolve();
    };
  });
}

function signIn(refusal) {
  const reason = token.get() ? refusal.message : lastRefusal;
  if (!panels.hidden || hasChoices()) return startAfresh(reason);
  sessionStorage.clear();
  say("", []);
  return askForToken(reason);
}

byId("sign-out").onclick = signOut;
// Where reading is anonymous, nothing asks for the token that shows a user's own tables.
byId("show-sign-in").onclick = () => askForToken("");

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
