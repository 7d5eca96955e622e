import { isDrill, type LogRecord, MAX_PAYLOAD_BYTES, parseUuid, type Result, toRecord } from "./api.js";
import type { Cluster } from "./cluster.js";
import { Entry } from "./entry.js";
import { absent, ApiError, EpochError, logChanged, outcomeOf, permanent, WriteError } from "./errors.js";
import { Flight, type Sender } from "./flight.js";
import type { Key } from "./key.js";
import { OrderedCall, OUT_OF_ORDER } from "./ordered.js";
import { OutboxReporter, type OutboxSize } from "./outbox.js";
import { type Stats, Throttle } from "./throttle.js";
import { type CallOptions, pauseAfterRound } from "./wait.js";

const PAUSED: Result = Object.freeze({ outcome: "refused", reason: "paused" });

/** Writes under one key. Hints pace a whole gateway, so a program should make one and share it. */
export class Gateway {
  readonly #sender: Sender;

  /** @internal */
  constructor(cluster: Cluster, key: Key) {
    if (isDrill(cluster.logId ?? "")) throw new Error(`log ${cluster.logId} is a restore drill, which takes no writes`);
    this.#sender = { cluster, key, throttle: new Throttle(cluster.ring.timeoutMs), outbox: new OutboxReporter() };
  }

  /** Counts the gateway's attempts so far. */
  stats(): Stats {
    return this.#sender.throttle.stats();
  }

  /**
   * Tells the gateway how to measure an outbox that the program keeps. Each request carries
   * the figures to the cluster's status page, so measure must be quick. Without it, the
   * gateway reports the entries of its calls in progress.
   */
  reportOutbox(measure: () => OutboxSize): void {
    this.#sender.outbox.measure = measure;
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
    const cause = await this.#run(all, (fresh) => this.#sendUntilSettled(fresh, signal));
    throwFirstFailure(all, cause);
  }

  /**
   * As write, with one attempt for each entry and no waiting for a turn. What the
   * gateway may not send now is refused at once, with the reason "paused". The
   * entries that may be tried again say when in result.retryAfterMs.
   */
  async tryWrite(entries: Entry | Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#run(all, (fresh) => this.#sendOnce(fresh, signal));
    this.#hint(all);
    throwFirstFailure(all, cause);
  }

  /**
   * As write, for entries that must commit in the order given. At every moment, those
   * that have committed are a prefix. An invalid entry ends the call, and those after
   * it are refused as "out_of_order".
   *
   * Many requests are under way at once, so a call should have all the entries that are
   * ready. A later call follows an earlier one that has resolved. After a recovery it
   * commits nothing and throws an EpochError, since the writes that it should follow
   * may be lost. An entry that was in the log before keeps its position.
   */
  async writeOrdered(entries: Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    throwFirstFailure(all, await this.#run(all, (fresh) => this.#sendInOrder(all, fresh, true, signal)));
  }

  /** Is to writeOrdered as tryWrite is to write. */
  async tryWriteOrdered(entries: Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#run(all, (fresh) => this.#sendInOrder(all, fresh, false, signal));
    this.#hint(all);
    throwFirstFailure(all, cause);
  }

  /**
   * As Client.lookup for the gateway's own writes, and needs no token. The key must not
   * be retired, and finds what the gateway's earlier keys wrote as well.
   */
  async lookup(id: string, { signal }: CallOptions = {}): Promise<LogRecord | undefined> {
    const { cluster, key } = this.#sender;
    const { logId } = await cluster.identity(signal);
    const signature = key.signLookup(logId, id).toString("base64");
    const body = JSON.stringify({ gateway: key.gateway, id: parseUuid(id), signature, key_version: key.version });
    return cluster.read({ path: "/v1/lookup/own", body, signal }, toRecord).catch(absent);
  }

  /** Runs one call, and returns the error that ended it, if any. */
  #run(all: Entry[], send: (fresh: Entry[]) => Promise<void>): Promise<unknown> {
    const fresh = this.#prepare(all);
    return this.#sender.outbox.during(fresh, () => send(fresh)).catch((error: unknown) => error);
  }

  /** Tells the entries that may be tried again when the gateway may next send. */
  #hint(all: Entry[]): void {
    const delayMs = Math.floor(this.#sender.throttle.delayMs()) + 1;
    for (const entry of all.filter(({ settled }) => !settled)) {
      entry.record({ ...entry.result, retryAfterMs: Math.max(entry.result.retryAfterMs ?? 0, delayMs) });
    }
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
    const flight = new Flight(this.#sender, await this.#awaitLogId(entries, signal), entries, signal);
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
    const flight = new Flight(this.#sender, await this.#logId(entries, signal), entries, signal);
    while (!flight.failed && !signal?.aborted && flight.waiting > 0) {
      const permit = this.#sender.throttle.try(flight.fit());
      if (!permit) break;
      flight.launch(permit);
      while (flight.full && flight.waiting > 0) await flight.land();
    }
    await flight.finish();
    signal?.throwIfAborted();
  }

  async #sendInOrder(all: Entry[], entries: Entry[], patient: boolean, signal: AbortSignal | undefined): Promise<void> {
    const bad = all.findIndex(({ result }) => result.outcome === "invalid");
    if (bad >= 0) {
      const ahead = all.slice(0, bad).filter(({ committed }) => !committed).length;
      for (const entry of entries.splice(ahead)) entry.record(OUT_OF_ORDER);
    }
    const logId = await (patient ? this.#awaitLogId(entries, signal) : this.#logId(entries, signal));
    await new OrderedCall(this.#sender, logId, entries, patient, signal).run();
  }

  /** As #logId, but waits out whatever may pass. */
  async #awaitLogId(entries: Entry[], signal: AbortSignal | undefined): Promise<string> {
    for (;;) {
      try {
        return await this.#logId(entries, signal);
      } catch (error) {
        if (permanent(error)) throw error;
        await pauseAfterRound(signal);
      }
    }
  }

  /** Finds the log to sign for. If it cannot, it tells the entries why. */
  async #logId(entries: Entry[], signal: AbortSignal | undefined): Promise<string> {
    const { cluster, key } = this.#sender;
    try {
      const { logId, signatures } = await cluster.identity(signal);
      if (signatures === key.scheme) return logId;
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
