// Cuts a worker's pages, so that a synchronous apply ends well within a lease.

import type { Page } from "./api.js";
import { longestBlock } from "./blocking.js";

/** How long one call should hold the event loop at most. No lease is renewed meanwhile. */
const BUSY_MS = 1000;

export class Portions {
  /** How many records the next call gets. Nothing is known of the first one's speed. */
  #records = 1;
  /** The end of the last portion that took far too long. If it comes again, quick records must not make it as large. */
  #slowThrough = 0;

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

  /** Runs the call for a portion, and sizes the next by it. */
  async run({ records: { length }, next }: Page, apply: () => void | Promise<void>): Promise<void> {
    const busyMs = await longestBlock(apply);
    if (length === 0) return;
    if (busyMs > 2 * BUSY_MS) this.#slowThrough = Math.max(this.#slowThrough, next);
    const most = next <= this.#slowThrough ? this.#records : Math.max(this.#records, 2 * length);
    this.#records = Math.min(most, Math.ceil((length * BUSY_MS) / busyMs));
  }
}
