import { MAX_PAYLOAD_BYTES, type Result } from "./api.js";
import type { Cluster } from "./cluster.js";
import { Entry } from "./entry.js";
import { ApiError, EpochError, logChanged, outcomeOf, permanent, WriteError } from "./errors.js";
import { Flight, type Sender } from "./flight.js";
import type { Key } from "./key.js";
import { type Stats, Throttle } from "./throttle.js";
import { type CallOptions, pauseAfterRound } from "./wait.js";

const PAUSED: Result = Object.freeze({ outcome: "refused", reason: "paused" });

/** Writes under one key. Hints pace a whole gateway, so a program should make one and share it. */
export class Gateway {
  readonly #sender: Sender;

  /** @internal */
  constructor(cluster: Cluster, key: Key) {
    this.#sender = { cluster, key, throttle: new Throttle() };
  }

  /** Counts the gateway's attempts so far. */
  stats(): Stats {
    return this.#sender.throttle.stats();
  }

  /**
   * Settles once every entry is committed or invalid, or the signal aborts. It
   * waits out refusals and outages, and retries each entry under its own ID.
   *
   * Entries travel in as few requests as the pace allows, many at a time. They
   * are not atomic, and may commit in any order. Each has its own result. A call
   * can be repeated with the same entries: it skips those that have committed in the
   * present epoch, unless all have, since then the caller must be asking whether that
   * still holds.
   *
   * @throws WriteError for the first entry that is not committed.
   * @throws EpochError or WrongLogError if the log is not the one expected.
   */
  async write(entries: Entry | Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#sendUntilSettled(this.#prepare(all), signal).catch((error: unknown) => error);
    throwFirstFailure(all, cause);
  }

  /**
   * As write, with one attempt for each entry and no waiting for a turn. What the
   * gateway may not send now is refused at once, with the reason "paused". The
   * entries that may be tried again say when in result.retryAfterMs.
   */
  async tryWrite(entries: Entry | Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#sendOnce(this.#prepare(all), signal).catch((error: unknown) => error);
    const delayMs = Math.floor(this.#sender.throttle.delayMs()) + 1;
    for (const entry of all.filter(({ settled }) => !settled)) {
      entry.record({ ...entry.result, retryAfterMs: Math.max(entry.result.retryAfterMs ?? 0, delayMs) });
    }
    throwFirstFailure(all, cause);
  }

  /** Returns the entries to send, each marked as not sent yet. */
  #prepare(all: Entry[]): Entry[] {
    const pending = all.filter((entry) => !entry.committedBy(this, this.#sender.cluster.newestEpoch));
    const entries = pending.length > 0 ? pending : all;
    for (const entry of entries) {
      const size = entry.payload.length;
      const message = `${size} bytes, and the most is ${MAX_PAYLOAD_BYTES}`;
      const tooLarge: Result = { outcome: "invalid", reason: "too_large", field: "payload", message };
      entry.reopen(this, size > MAX_PAYLOAD_BYTES ? tooLarge : PAUSED);
    }
    return entries.filter(({ settled }) => !settled);
  }

  async #sendUntilSettled(entries: Entry[], signal: AbortSignal | undefined): Promise<void> {
    let flight: Flight | undefined;
    while (!flight) {
      try {
        flight = await this.#begin(entries, signal);
      } catch (error) {
        if (permanent(error)) throw error;
        await pauseAfterRound(signal);
      }
    }
    try {
      while (!flight.failed && flight.waiting + flight.aside + flight.requests > 0) {
        if (flight.waiting === 0 || flight.full) await flight.landOrRecall();
        else flight.launch(await this.#sender.throttle.wait(flight.fit(), signal));
        flight.requeue();
      }
    } finally {
      await flight.finish();
    }
  }

  async #sendOnce(entries: Entry[], signal: AbortSignal | undefined): Promise<void> {
    const flight = await this.#begin(entries, signal);
    while (!flight.failed && !signal?.aborted && flight.waiting > 0) {
      const n = this.#sender.throttle.try(flight.fit());
      if (n === 0) break;
      flight.launch(n);
      while (flight.full && flight.waiting > 0) await flight.land();
    }
    await flight.finish();
    signal?.throwIfAborted();
  }

  /** Finds the log to sign for. If it cannot, it tells the entries why. */
  async #begin(entries: Entry[], signal: AbortSignal | undefined): Promise<Flight> {
    const { cluster, key } = this.#sender;
    try {
      const { logId, signatures } = await cluster.identity(signal);
      if (signatures === key.scheme) return new Flight(this.#sender, logId, entries, signal);
      const message = `the log takes ${signatures} signatures, and this key makes ${key.scheme} ones`;
      throw new ApiError(401, { reason: "bad_signature", message });
    } catch (error) {
      let result = error instanceof EpochError ? PAUSED : outcomeOf(error);
      // Only the question went unanswered; no write was sent.
      if (result.outcome === "unknown") result = { ...result, outcome: "refused", reason: "unreachable" };
      for (const entry of entries) entry.record(result);
      throw error;
    }
  }
}

function listOf(entries: Entry | Iterable<Entry>): Entry[] {
  const list = entries instanceof Entry ? [entries] : [...entries];
  if (!list.every((entry) => entry instanceof Entry)) throw new TypeError("wrap each payload in an Entry");
  return list;
}

function throwFirstFailure(entries: Entry[], cause: unknown): void {
  if (logChanged(cause)) throw cause;
  const failed = entries.find(({ committed }) => !committed);
  if (failed) throw new WriteError(failed.id, failed.result, cause);
}
