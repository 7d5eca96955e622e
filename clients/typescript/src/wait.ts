// Waiting that a signal can cut short.

export interface CallOptions {
  /** Ends the call early. AbortSignal.timeout gives it a deadline. */
  signal?: AbortSignal;
}

// Thousands of calls may share one signal. Node warns at ten listeners, and
// walks all of them for each new one, so a signal gets just one.
const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/** Calls a listener if the signal aborts from now on. It returns what cancels that. */
export function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (!signal) return () => {};
  const set = listeners.get(signal) ?? new Set();
  if (!listeners.has(signal)) {
    listeners.set(signal, set);
    signal.addEventListener("abort", () => set.forEach((call) => call()), { once: true });
  }
  set.add(listener);
  return () => set.delete(listener);
}

/** Waits about 200 ms, as after every endpoint has failed once. */
export const pauseAfterRound = (signal: AbortSignal | undefined): Promise<void> => sleep(100 + 200 * Math.random(), signal);

export function sleep(ms: number, signal: AbortSignal | undefined): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const forget = onAbort(signal, () => {
      clearTimeout(timer);
      reject(signal?.reason);
    });
    const timer = setTimeout(() => {
      forget();
      resolve();
    }, ms);
  });
}
