// Cuts a worker's pages, so that a synchronous apply ends well within a lease.

import type { Page } from "./api.js";

/** How long one call should hold the event loop at most. No lease is renewed meanwhile. */
const BUSY_MS = 1000;

export class Portions {
  /** How many records the next call gets. Nothing is known of the first one's speed. */
  #records = 1;

  *of(page: Page): Generator<Page> {
    let rest = page.records;
    while (rest.length > this.#records) {
      const records = rest.slice(0, this.#records);
      const { position, cursor } = records[records.length - 1]!;
      rest = rest.slice(records.length);
      yield { ...page, records, next: position + 1, cursor };
    }
    yield { ...page, records: rest };
  }

  /** Runs the call for a portion, and returns how long the event loop went without a turn from its start. */
  async time({ records: { length } }: Page, apply: () => void | Promise<void>): Promise<number> {
    const began = performance.now();
    let turned: number | undefined;
    setImmediate(() => (turned = performance.now()));
    await apply();
    const busyMs = (turned ?? performance.now()) - began;
    if (length > 0) this.#records = Math.ceil((length * BUSY_MS) / busyMs);
    return busyMs;
  }
}
