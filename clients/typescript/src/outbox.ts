// What a gateway tells the cluster's status page of the writes that wait with it.

import type { Entry } from "./entry.js";

/** The writes that a gateway holds and has not seen committed. */
export interface OutboxSize {
  uncommitted: number;
  /** The age of the oldest. */
  oldestMs: number;
}

export interface Report {
  waiting: number;
  oldestMs: number;
  /** Rises with each report, so that the cluster can tell the latest. */
  timeUs: number;
}

interface Call {
  began: number;
  unsettled: number;
}

/** The age at which a write that is still under way counts as waiting, since a validator answers sooner. */
export const OVERDUE_AFTER_MS = 5000;
const MOST = 2 ** 32 - 1;
const fit = (n: number) => Math.min(Math.max(Math.floor(n) || 0, 0), MOST);

export class OutboxReporter {
  /** Unless the program gives its own, it counts the unsettled entries of the calls in progress. */
  measure = (): OutboxSize => {
    const [first] = this.#calls;
    return { uncommitted: this.#unsettled, oldestMs: first ? performance.now() - first.began : 0 };
  };

  /** The time of the last report that nothing waits, which the cluster may have taken without saying so. */
  emptyUs = 0;

  readonly #calls = new Set<Call>(); // oldest first
  readonly #callOf = new WeakMap<Entry, Call>();
  #unsettled = 0;
  #timeUs = 0;

  /** Counts a call's entries until each settles, or until the call ends. */
  async during(entries: Entry[], work: () => Promise<void>): Promise<void> {
    const call = { began: performance.now(), unsettled: entries.length };
    for (const entry of entries) this.#callOf.set(entry, call);
    this.#calls.add(call);
    this.#unsettled += call.unsettled;
    try {
      await work();
    } finally {
      this.#calls.delete(call);
      this.#unsettled -= call.unsettled;
    }
  }

  /** Hears of an entry that has had an answer. */
  answered(entry: Entry): void {
    const call = this.#callOf.get(entry);
    if (!entry.settled || !call || !this.#calls.has(call)) return;
    this.#callOf.delete(entry);
    call.unsettled--;
    this.#unsettled--;
  }

  get busy(): boolean {
    return this.#calls.size > 0;
  }

  /**
   * Leaves out what is in flight, but never says that nothing waits while a write other than the
   * request's own may be overdue. A measure that throws costs the report, and not the writes.
   */
  report(inFlight: number, own = 0): Report | undefined {
    try {
      const { uncommitted, oldestMs } = this.measure();
      this.#timeUs = Math.max(this.#timeUs + 1, 1000 * Date.now());
      const least = uncommitted > own && oldestMs > OVERDUE_AFTER_MS ? 1 : 0;
      const waiting = Math.max(fit(uncommitted - inFlight), least);
      if (waiting === 0) this.emptyUs = this.#timeUs;
      return { waiting, oldestMs: fit(oldestMs), timeUs: this.#timeUs };
    } catch {
      return undefined;
    }
  }
}
