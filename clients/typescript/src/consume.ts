// The worker of one shard of a named consumer.

import { FIRST_EPOCH, type Page, type ReadRecord } from "./api.js";
import { blockedMs, longestBlock } from "./blocking.js";
import type { Cluster } from "./cluster.js";
import { ApiError, EpochError, permanent } from "./errors.js";
import { asEpochError, startAfter } from "./pages.js";
import { StandIn } from "./standin.js";
import { tail } from "./tail.js";
import { onAbort, sleep } from "./wait.js";

const LEASE_MS = 5000;
const SAVE_EVERY_MS = 1000;
/** A save that has no answer when the next is due is sent again, so often that the last copy still finds its lease. */
const COPY_EVERY_MS = 400;
const MOST_COPIES = 8;
const CLAIM_EVERY_MS = 500;
/** How often a worker that waits for a save looks whether it has got through. */
const LOOK_EVERY_MS = 5;
/** How long a worker that leaves tries to spare the next one the rest of its lease. */
const RELEASE_MS = 2000;
const SILENCE_TICK_MS = 250;
/** Lets a page finish and count once its caller has aborted, as one that stops its own worker must. */
const FINISH_MS = 1000;

/** A worker's hold on a shard. Within an epoch, a later lease has a higher fence. */
export interface Lease {
  consumer: string;
  shard: number;
  shards: number;
  epoch: number;
  fence: number;
  /** How far the shard had been applied before the page. */
  cursor: string;
}

/** For a worker to throw when its store shows the work of another. The shard is then claimed anew. */
export class FencedError extends Error {
  override readonly name = "FencedError";
}

export interface Worker {
  consumer: string;
  shard: number;
  /** Shows in `weir consumer list`, and is by default random. Two running workers must not share one. */
  name?: string;
  /**
   * Takes the next records, of which there may be none. The page counts as done if it returns before its own signal has aborted, and
   * otherwise comes again. That signal aborts when the lease ends, once no save has been answered for five seconds, or a second after consume's.
   * One that finishes records one by one, and stores no cursor, calls done after each, so that those do not come again with the rest.
   */
  apply(page: Page, lease: Lease, signal: AbortSignal, done: (record: ReadRecord) => void): void | Promise<void>;
  /**
   * Is for a worker that stores page.cursor in one transaction with its work, and so applies each record exactly once.
   * It returns that cursor, or undefined for the shard's start: where it was added, or last moved by an operator.
   * Without it, the last second's records may come again.
   *
   * No lease can stop a transaction that is under way. So apply and undo must throw a FencedError, and
   * change nothing, unless the stored cursor is still the one that this worker last read or wrote.
   */
  cursor?(): string | undefined | Promise<string | undefined>;
  /** Takes back the work after a position, and stores its cursor. Without it, consume throws the EpochError. */
  undo?(kept: { position: number; cursor: string }): void | Promise<void>;
  /**
   * Is for a worker with no cursor, and is by default the first. After a restore or a forced recovery, set it to the new
   * epoch before you undo any work. The worker then stops if the restore is given up, of which the old log may know nothing.
   */
  epoch?: number;
}

const hasReason = (error: unknown, reason: string) => error instanceof ApiError && error.reason === reason;
const isFenced = (error: unknown) => error instanceof FencedError || hasReason(error, "fenced");
const lacksRecords = (error: unknown) => hasReason(error, "trimmed") || hasReason(error, "consumer_stopped");
const positionOf = (cursor = "0") => Number.parseInt(cursor);
/** The next claim says what a new epoch means for the worker. */
const fencedByEpoch = (error: unknown) => (error instanceof EpochError ? new FencedError() : error);

/** See Client.consume. */
export class Consumption {
  /** The position after which the present round began. */
  #from = 0;

  constructor(
    private readonly cluster: Cluster,
    private readonly token: string | undefined,
    private readonly worker: Worker,
  ) {}

  async run(signal: AbortSignal | undefined): Promise<never> {
    const name = this.worker.name ?? `worker-${crypto.randomUUID().slice(0, 13)}`;
    let lacked: number | undefined; // the position from which the last round found records missing
    for (;;) {
      const before = lacked;
      lacked = undefined;
      try {
        await this.#claimAndWork(name, signal);
      } catch (error) {
        // Another worker may have had those records while this one was held up, so that takes a second round from the same place.
        if (lacksRecords(error) && before !== this.#from) lacked = this.#from;
        else if (!isFenced(error)) throw error;
      }
      await sleep(CLAIM_EVERY_MS, signal);
    }
  }

  async #claimAndWork(name: string, signal: AbortSignal | undefined): Promise<void> {
    const { worker } = this;
    const cursor = worker.cursor && ((await worker.cursor()) || `0.0.${FIRST_EPOCH}.${this.cluster.logId.replaceAll("-", "")}`);
    this.#from = positionOf(cursor);
    const [asked, blocked] = [performance.now(), blockedMs()];
    const answer = this.#ask("claim", { consumer: worker.consumer, shard: worker.shard, worker: name, epoch: worker.epoch }, cursor, signal);
    let lease: Lease;
    try {
      lease = await answer;
    } catch (error) {
      if (error instanceof EpochError && error.resume && worker.undo) return worker.undo(error.resume);
      if (permanent(error) && !hasReason(error, "shard_held")) throw error;
      return;
    }
    this.#from = positionOf(lease.cursor);
    return this.#work({ lease, renewed: asked, blocked, heard: performance.now(), spell: new AbortController(), standIn: new StandIn(), most: 1 }, signal);
  }

  async #work(held: Held, caller: AbortSignal | undefined): Promise<void> {
    const ended = new AbortController();
    const { signal } = ended;
    const forget = onAbort(caller, () => ended.abort(caller?.reason));
    const saving = this.#keepSaving(held, signal).catch((error) => ended.abort(fencedByEpoch(error)));
    const stopWork = () => held.spell.abort(signal.reason);
    let finishing: NodeJS.Timeout | undefined;
    onAbort(signal, () => {
      if (caller?.aborted) finishing = setTimeout(stopWork, FINISH_MS);
      else stopWork();
    });
    // While the event loop is held, only the stand-in hears answers.
    const silence = setInterval(() => {
      if (Math.min(performance.now() - held.heard, held.standIn.silentMs) >= LEASE_MS) held.spell.abort(new FencedError());
    }, SILENCE_TICK_MS);
    try {
      caller?.throwIfAborted();
      this.#tellStandIn(held);
      for await (const page of this.#read(held.lease, signal)) {
        let taken = 0;
        while (page.records.length - taken > held.most) {
          const records = page.records.slice(taken, (taken += held.most));
          const { position, cursor } = records.at(-1)!;
          await this.#apply({ ...page, records, next: position + 1, cursor }, held, signal);
        }
        await this.#apply({ ...page, records: page.records.slice(taken) }, held, signal);
      }
    } catch (error) {
      ended.abort(error);
    }
    clearInterval(silence);
    clearTimeout(finishing);
    stopWork();
    forget();
    await saving;
    held.standIn.end();
    await this.#save(held, true, AbortSignal.timeout(RELEASE_MS)).catch(() => {}); // the lease then runs out
    throw signal.reason;
  }

  async #apply(page: Page, held: Held, signal: AbortSignal): Promise<void> {
    await awaitSave(held, signal);
    const spell = held.spell.signal;
    const [full, through] = [page.records.length === held.most, positionOf(page.cursor)];
    const done = ({ cursor }: { cursor: string }) => {
      const position = positionOf(cursor);
      if (!(positionOf(held.lease.cursor) <= position && position <= through)) return;
      held.lease = { ...held.lease, cursor };
      held.standIn.reach(position);
    };
    try {
      const blockMs = await longestBlock(() => this.worker.apply(page, held.lease, spell, done));
      // While a call holds the event loop, no signal is heard, and only done saves progress.
      if (blockMs > SAVE_EVERY_MS || !held.standIn.ready) held.most = 1;
      else if (full) held.most *= 2;
      spell.throwIfAborted(); // told to stop, it may have left records out
    } catch (error) {
      if (!spell.aborted) throw error;
      // After a mere outage the cursor can still be saved, so that only this page comes again.
      await awaitSave(held, signal);
      throw new FencedError();
    }
    done(page);
  }

  async *#read({ cursor, shard, shards, epoch }: Lease, signal: AbortSignal): AsyncGenerator<Page, void> {
    try {
      for await (const page of tail(this.cluster, startAfter(cursor), { shard: `${shard}/${shards}` }, this.token, signal)) {
        if (page.epoch !== epoch) throw new FencedError();
        yield page;
      }
    } catch (error) {
      throw fencedByEpoch(error);
    }
  }

  async #keepSaving(held: Held, signal: AbortSignal): Promise<never> {
    for (let began = performance.now(); ; ) {
      await sleep(Math.max(0, began + SAVE_EVERY_MS - performance.now()), signal);
      began = performance.now();
      this.#tellStandIn(held);
      try {
        Object.assign(held, await this.#save(held, false, signal), { heard: performance.now() });
        if (held.spell.signal.aborted) held.spell = new AbortController();
      } catch (error) {
        if (permanent(error)) throw error;
      }
    }
  }

  #tellStandIn({ standIn, lease: { consumer, shard, epoch, fence, cursor } }: Held): void {
    standIn.repeat({
      routes: [...this.cluster.endpoints.round()].flatMap(({ endpoint }) => endpoint.route("/v1/consumers/save") ?? []),
      headers: { Authorization: `Bearer ${this.token}`, "Weir-Log": this.cluster.logId, "Content-Type": "application/json" },
      save: { consumer, shard, epoch, fence, cursor },
    });
  }

  /** Sends further copies while none is answered, since a proxy may hold one at a hung validator for longer than a lease. */
  async #save(held: Held, release: boolean, signal: AbortSignal): Promise<Pick<Held, "renewed" | "blocked">> {
    signal.throwIfAborted();
    const copies = new AbortController();
    const forget = onAbort(signal, () => copies.abort(signal.reason));
    let next: NodeJS.Timeout | undefined;
    try {
      return await new Promise((resolve, reject) => {
        let [sent, failed] = [0, 0];
        const send = async () => {
          const { consumer, shard, epoch, fence, cursor } = held.lease;
          const begun = { renewed: performance.now(), blocked: blockedMs() };
          if (++sent < MOST_COPIES) next = setTimeout(send, sent === 1 ? SAVE_EVERY_MS : COPY_EVERY_MS);
          try {
            await this.#ask("save", { consumer, shard, epoch, fence, release }, cursor, copies.signal);
            resolve(begun);
          } catch (error) {
            if (++failed === sent || permanent(error)) reject(error);
          }
        };
        void send();
      });
    } finally {
      clearTimeout(next);
      forget();
      copies.abort();
    }
  }

  /** A cursor that is malformed throws at once. */
  #ask(route: string, request: object, cursor: string | undefined, signal: AbortSignal | undefined): Promise<Lease> {
    const start = cursor === undefined ? undefined : startAfter(cursor);
    return this.cluster.ask({
      path: `/v1/consumers/${route}`,
      body: JSON.stringify({ ...request, cursor }),
      token: this.token,
      signal,
      convert: (lease: Lease) => {
        if (!(lease.epoch > 0)) throw new Error("the answer is not a lease");
        return lease;
      },
      convertError: (error, epoch) => (start ? asEpochError(error, start, epoch) : error),
    });
  }
}

interface Held {
  lease: Lease;
  /** When the last claim or save that succeeded was begun. */
  renewed: number;
  /** What blockedMs gave then. */
  blocked: number;
  /** When it was answered. */
  heard: number;
  /** Has the signal for apply. A lease's time of silence aborts it, since a worker that is cut off never hears of its successor. */
  spell: AbortController;
  standIn: StandIn;
  /** The most records for the next call. It doubles from one, so that a worker with little time still finishes some. */
  most: number;
}

/**
 * A worker that was paused or cut off must hear that the shard is still its own.
 * Workers that hold the event loop must give way, since a save takes several of its turns.
 */
async function awaitSave(held: Held, signal: AbortSignal): Promise<void> {
  while (held.spell.signal.aborted || performance.now() - held.renewed >= LEASE_MS || blockedMs() - held.blocked >= SAVE_EVERY_MS) {
    await sleep(LOOK_EVERY_MS, signal);
  }
  signal.throwIfAborted();
}
