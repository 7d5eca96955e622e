// Measures how long workers hold the event loop, during which no answer is heard.

const PROBE_EVERY_MS = 50;

let total = 0;
let countedTo = 0;

/** The sum so far, over all of the process's workers. */
export const blockedMs = () => total;

/** Runs a call, and returns the longest that the event loop went without a turn meanwhile. */
export async function longestBlock(call: () => void | Promise<void>): Promise<number> {
  const began = performance.now();
  let last = began;
  let longest = 0;
  const turn = () => {
    const now = performance.now();
    // After the first turn, a short gap is only the wait for the next probe.
    if (last === began || now - last > 2 * PROBE_EVERY_MS) {
      longest = Math.max(longest, now - last);
      total += now - Math.max(last, countedTo);
      countedTo = now;
    }
    last = now;
  };
  const [first, probe] = [setImmediate(turn), setInterval(turn, PROBE_EVERY_MS)];
  try {
    await call();
  } finally {
    clearImmediate(first);
    clearInterval(probe);
  }
  turn();
  return longest;
}
