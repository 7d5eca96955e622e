import { isDrill, type LogRecord, MAX_PAYLOAD_BYTES, type Page, parseUuid, type Result, toRecord } from "./api.js";
import { Bundler } from "./bundler.js";
import { CheckIns } from "./checkins.js";
import type { Cluster } from "./cluster.js";
import { Deadline, type Fate } from "./deadline.js";
import { Entry } from "./entry.js";
import { absent, ApiError, EpochError, logChanged, outcomeOf, permanent, WriteError } from "./errors.js";
import { Flight, type Sender } from "./flight.js";
import type { Key } from "./key.js";
import { checkLegs } from "./legs.js";
import { OrderedCall, OUT_OF_ORDER } from "./ordered.js";
import { OutboxReporter, type OutboxSize } from "./outbox.js";
import { type Query, Reading } from "./reading.js";
import { type Stats, Throttle } from "./throttle.js";
import { type CallOptions, pauseAfterRound } from "./wait.js";

const PAUSED: Result = Object.freeze({ outcome: "refused", reason: "paused" });

/** Writes under one key. Hints pace a whole gateway, so a program should make one and share it. */
export class Gateway {
  readonly #sender: Sender;
  readonly #reading: Reading;
  #orderEpoch = 0; // that of the writes which the next ordered call follows, or zero for none

  /** @internal */
  constructor(cluster: Cluster, key: Key) {
    if (isDrill(cluster.logId)) throw new Error(`log ${cluster.logId} is a restore drill, which takes no writes`);
    // Half of a pass's longest life bears a wrong clock equally on either side. It varies so that tails do not all end together.
    this.#reading = new Reading(cluster, () => key.pass(cluster.logId, new Date(Date.now() + (25 + 10 * Math.random()) * 60_000)), key.gateway);
    const checkIns = new CheckIns();
    const throttle = new Throttle(cluster.endpoints.timeoutMs, () => checkIns.sendIfDue(this.#sender));
    this.#sender = { cluster, key, throttle, outbox: new OutboxReporter(), checkIns, bundler: new Bundler(), deadline: new Deadline() };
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
   * Entries travel in as few requests as the pace allows, many at a time. They are not atomic, even where the gateway
   * makes bundles of them; for that, give one Entry legs. They may commit in any order. Each has its own result. A call
   * can be repeated with the same entries: it skips those that have committed in the
   * present epoch, unless all have, since then the caller must be asking whether that
   * still holds.
   *
   * If the gateway has a deadline, the call with the newest payments goes first. An entry that
   * is not ordered in time ends as "expired", which says that it has not committed and never will.
   *
   * A call keeps to the epoch in which it began. After a recovery it throws an
   * EpochError, even if another task has accepted the new epoch meanwhile.
   *
   * @throws WriteError for the first entry that is not committed.
   * @throws EpochError or WrongLogError if the log is not the one expected.
   */
  async write(entries: Entry | Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#run(all, this.#sender.cluster.epoch, (fresh, epoch) => this.#sendUntilSettled(fresh, epoch, signal));
    throwFirstFailure(all, cause);
  }

  /**
   * As write, with one attempt for each entry and no waiting for a turn. What the
   * gateway may not send now is refused at once, with the reason "paused". The
   * entries that may be tried again say when in result.retryAfterMs.
   */
  async tryWrite(entries: Entry | Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#run(all, this.#sender.cluster.epoch, (fresh, epoch) => this.#sendOnce(fresh, epoch, signal));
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
   * may be lost. The gateway's next ordered call does so even if another task has accepted
   * the epoch. An entry that was in the log before keeps its position.
   */
  async writeOrdered(entries: Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    throwFirstFailure(all, await this.#runInOrder(all, true, signal));
  }

  /** Is to writeOrdered as tryWrite is to write. */
  async tryWriteOrdered(entries: Iterable<Entry>, { signal }: CallOptions = {}): Promise<void> {
    const all = listOf(entries);
    const cause = await this.#runInOrder(all, false, signal);
    this.#hint(all);
    throwFirstFailure(all, cause);
  }

  /**
   * As Client.lookup for the gateway's own writes, and needs no token. The key must not
   * be retired, and finds what the gateway's earlier keys wrote as well. It throws an EpochError if a write would.
   */
  async lookup(id: string, { signal }: CallOptions = {}): Promise<LogRecord | undefined> {
    const { cluster, key } = this.#sender;
    const signature = key.signLookup(cluster.logId, id).toString("base64");
    const body = JSON.stringify({ gateway: key.gateway, id: parseUuid(id), signature, key_version: key.version });
    return cluster.askInTurn({ path: "/v1/lookup/own", body, signal, onlyIn: cluster.epoch, convert: toRecord }).catch(absent);
  }

  /**
   * As Client.read for the gateway's own records, and needs no token. The key must not be retired, and opens
   * what the gateway's earlier keys wrote as well. This machine's clock must be right to 25 minutes.
   */
  async read(query: Query = {}, { signal }: CallOptions = {}): Promise<Page> {
    return this.#reading.read(query, signal);
  }

  /** Is to Client.tailFiltered as read is to Client.read. It throws "retired_key" once the key is retired. */
  follow(query: Omit<Query, "limit" | "minPosition"> = {}, { signal }: CallOptions = {}): AsyncIterableIterator<Page> {
    return this.#reading.tail(query, signal);
  }

  /** As Client.verify for one of the gateway's own records, and needs no token. */
  async verify(record: LogRecord, publicKey: Uint8Array, { signal }: CallOptions = {}): Promise<boolean> {
    return this.#reading.verify(record, publicKey, this.#sender.key.scheme, signal);
  }

  /**
   * Ends the chances of those payments that are past the gateway's deadline, and gives the fate of each ID. It takes none of
   * the gateway's share. write and writeOrdered call it by themselves, so it is for tryWrite, and for IDs whose payloads are gone.
   */
  async expire(ids: Iterable<string>, { signal }: CallOptions = {}): Promise<Fate[]> {
    if (typeof ids === "string") throw new TypeError("expire takes a list of IDs, even if there is only one");
    const all = [...ids].map(parseUuid);
    if (all.some((id) => !/[^0-]/.test(id))) throw new TypeError("an ID is all zeros"); // it would fail other callers' questions too
    return this.#sender.deadline.expire(this.#sender, this.#sender.cluster.epoch, all, signal);
  }

  /** Runs one call, and returns the error that ended it, if any. */
  async #run(all: Entry[], epoch: number, send: (fresh: Entry[], epoch: number) => Promise<void>): Promise<unknown> {
    const { cluster, outbox, checkIns } = this.#sender;
    const fresh = this.#prepare(all);
    for (const entry of all) entry.countCall(1);
    checkIns.watch(this.#sender);
    let cause = await outbox.during(fresh, () => send(fresh, epoch)).catch((error: unknown) => error);
    for (const entry of all) entry.countCall(-1);
    await checkIns.sendIfDrained(this.#sender);
    try {
      cluster.checkEpoch(epoch, 0);
    } catch (recovery) {
      cause = recovery; // before any other, since it may have undone the entries that read as committed
    }
    return cause;
  }

  async #runInOrder(all: Entry[], patient: boolean, signal: AbortSignal | undefined): Promise<unknown> {
    const epoch = this.#orderEpoch || this.#sender.cluster.epoch;
    const cause = await this.#run(all, epoch, (fresh) => this.#sendInOrder(all, fresh, epoch, patient, signal));
    // A caller that has been told of a recovery begins again from the first lost write.
    if (cause instanceof EpochError) this.#orderEpoch = 0;
    else if (all.some(({ committed }) => committed)) this.#orderEpoch = epoch;
    return cause;
  }

  /** Tells the entries that may be tried again when the gateway may next send. */
  #hint(all: Entry[]): void {
    const delayMs = Math.floor(this.#sender.throttle.delayMs()) + 1;
    for (const entry of all.filter(({ settled }) => !settled)) entry.hint(delayMs);
  }

  /** Returns the entries to send, each marked as not sent yet. */
  #prepare(all: Entry[]): Entry[] {
    const pending = all.filter((entry) => !entry.committedBy(this, this.#sender.cluster.newestEpoch));
    const entries = pending.length > 0 ? pending : all;
    for (const entry of entries) {
      const size = entry.payload.length;
      const message = `${size} bytes, and the most is ${MAX_PAYLOAD_BYTES}`;
      const tooLarge: Result = { outcome: "invalid", reason: "too_large", field: "payload", message };
      entry.reopen(this, size > MAX_PAYLOAD_BYTES ? tooLarge : (checkLegs(entry) ?? PAUSED));
    }
    return entries.filter(({ settled }) => !settled);
  }

  async #sendUntilSettled(entries: Entry[], epoch: number, signal: AbortSignal | undefined): Promise<void> {
    await this.#awaitIdentity(entries, epoch, signal);
    const flight = new Flight(this.#sender, epoch, entries, signal);
    try {
      while (!flight.failed && flight.waiting + flight.aside + flight.requests > 0) {
        flight.sweep();
        await (flight.waiting === 0 || flight.full ? flight.landOrRecall() : flight.launchInTurn());
        flight.requeue();
      }
    } finally {
      await flight.finish();
    }
  }

  async #sendOnce(entries: Entry[], epoch: number, signal: AbortSignal | undefined): Promise<void> {
    await this.#identify(entries, epoch, signal);
    const flight = new Flight(this.#sender, epoch, entries, signal);
    while (!flight.failed && !signal?.aborted && flight.waiting > 0) {
      const permit = this.#sender.throttle.try(flight.fit());
      if (!permit) break;
      flight.launch(permit);
      while (flight.full || (flight.waiting === 0 && flight.requests > 0)) {
        await flight.land();
        flight.requeueUnbundled();
      }
    }
    await flight.finish();
    signal?.throwIfAborted();
  }

  async #sendInOrder(all: Entry[], entries: Entry[], epoch: number, patient: boolean, signal: AbortSignal | undefined): Promise<void> {
    const bad = all.findIndex(({ result }) => result.outcome === "invalid");
    if (bad >= 0) {
      const ahead = all.slice(0, bad).filter(({ committed }) => !committed).length;
      for (const entry of entries.splice(ahead)) entry.record(OUT_OF_ORDER);
    }
    await (patient ? this.#awaitIdentity(entries, epoch, signal) : this.#identify(entries, epoch, signal));
    await new OrderedCall(this.#sender, epoch, entries, patient, signal).run();
  }

  /** As #identify, but waits out whatever may pass. */
  async #awaitIdentity(entries: Entry[], epoch: number, signal: AbortSignal | undefined): Promise<void> {
    for (;;) {
      try {
        return await this.#identify(entries, epoch, signal);
      } catch (error) {
        if (permanent(error)) throw error;
        await pauseAfterRound(signal);
      }
    }
  }

  /** Checks that the log is in the call's epoch, and takes the key. If not, it tells the entries why. */
  async #identify(entries: Entry[], epoch: number, signal: AbortSignal | undefined): Promise<void> {
    const { cluster, key } = this.#sender;
    try {
      const { signatures } = await cluster.identity(epoch, signal);
      if (signatures === key.scheme) return;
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
