// Asking the gateway that served this page. The token goes in a header, and nowhere else.

import { token } from "./sign-in.js";

export class Refusal extends Error {
  constructor(status, reason) {
    super(reason);
    this.wantsToken = status === 401 || status === 403;
    this.isUnavailable = status === 503;
  }
}

export const NO_ANSWER = "This gateway does not answer.";

/** A browser has its own words for a broken connection, such as "Failed to fetch". */
export function inPlainWords(problem) {
  return ["TypeError", "TimeoutError"].includes(problem.name) ? NO_ANSWER : problem.message;
}

export async function ask(page, parameters = {}, signal = undefined) {
  const headers = token.get() ? { Authorization: `Bearer ${encodeURI(token.get())}` } : {};
  // With credentials, a 401 would make the browser ask for a password of its own.
  const options = { headers, signal, credentials: "omit", cache: "no-store" };
  const response = await fetch(`console/${page}?${new URLSearchParams(parameters)}`, options);
  if (!response.ok) throw new Refusal(response.status, (await response.text()).trim());
  return response;
}

export async function askJson(page, parameters, signal) {
  return (await ask(page, parameters, signal)).json();
}

/** A stream's chunks. Not every browser can iterate over one by itself. */
export async function* chunksOf(stream) {
  const reader = stream.getReader();
  for (let next = await reader.read(); !next.done; next = await reader.read()) yield next.value;
}

/** The values of a response that has one on each line. */
export async function* linesOf(response) {
  let rest = "";
  for await (const text of chunksOf(response.body.pipeThrough(new TextDecoderStream()))) {
    const lines = (rest + text).split("\n");
    rest = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}
