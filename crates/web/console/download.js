// Saving a match's pairs as a file, which appears only once every one of them has been counted.

import { html } from "./elements.js";
import { exact } from "./figures.js";
import { ask, chunksOf } from "./gateway.js";

const [QUOTE, NEWLINE] = [34, 10];

/** A browser may move a blob to its disk, so the bytes are handed over in blobs of this size. */
const BLOB_BYTES = 16 << 20;

export async function download(question, pairs, signal, onProgress) {
  const response = await ask("pairs", question, signal);
  const blobs = [];
  let [chunks, chunkBytes, lines, isQuoted] = [[], 0, 0, false];
  for await (const chunk of chunksOf(response.body)) {
    for (let at = 0; at < chunk.length; at++) {
      if (chunk[at] === QUOTE) isQuoted = !isQuoted;
      else if (chunk[at] === NEWLINE && !isQuoted) lines++;
    }
    chunks.push(chunk);
    chunkBytes += chunk.length;
    if (chunkBytes > BLOB_BYTES) {
      blobs.push(new Blob(chunks));
      [chunks, chunkBytes] = [[], 0];
    }
    onProgress(lines / (pairs + 1));
  }
  // The gateway breaks off a response that fails, but a proxy may end it as if all were well.
  if (lines !== pairs + 1) {
    throw new Error(`only ${exact(Math.max(0, lines - 1))} of ${exact(pairs)} pairs came`);
  }
  const href = URL.createObjectURL(new Blob([...blobs, ...chunks], { type: "text/csv" }));
  html("a", { href, download: `${question.left}_x_${question.right}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
