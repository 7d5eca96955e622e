// What reads and writes share: the endpoints, and which log and epoch they must serve.

import { type Info, type InfoJson, isDrill, keptAlways, keptSince, NO_LOG, toInfo } from "./api.js";
import { Bookmarks, type Leave } from "./bookmarks.js";
import type { Endpoint, Request } from "./endpoint.js";
import { ApiError, EpochError, permanent, StrangerError, UnreachableError } from "./errors.js";
import type { FilterParameters } from "./filter.js";
import type { Ring } from "./ring.js";
import { RequestLimit } from "./sizes.js";
import { onAbort } from "./wait.js";

/** The epoch of a log that has never been recovered. */
const FIRST_EPOCH = 1;
/** How long a client that was told no log waits for most of its endpoints to name one. */
const POLL_WAIT_MS = 1000;

/** Who has had an EpochError: a read or tail that named no epoch, or any other call. */
export type Caller = "reader" | "other";

/** The epochs of one read or tail, which it fixes when it begins. */
export interface Reading {
  /** The only one whose answers count. It is zero until the client knows one. */
  epoch: number;
  /** The one in which the positions before the start were read, or zero if that may be any. */
  since: number;
  caller: Caller;
}

export class Cluster {
  readonly requestLimit = new RequestLimit();
  readonly #bookmarks = new Bookmarks();
  readonly #bulk: Ring<Endpoint>[];
  #bulkTurn = 0;
  #logId: string | undefined;
  #info: Info | undefined;
  #accepted: number; // the epoch that the caller knows of
  #newest: number; // the highest epoch seen
  #named: boolean; // whether the caller has given an epoch, in the Config or to acceptEpoch
  // The epoch of the positions that reads give with none, or zero if that may be any.
  // It follows #accepted, but not past a recovery of which only others have been told.
  #readers: number;
  readonly #told: Record<Caller, number> = { reader: 0, other: 0 };

  constructor(
    readonly ring: Ring<Endpoint>,
    logId: string | undefined,
    epoch: number,
  ) {
    this.#bulk = ring.fanOut();
    this.#logId = logId;
    this.#accepted = this.#newest = epoch;
    this.#named = epoch !== 0;
    this.#readers = epoch;
  }

  /** Full requests take turns among the validators, so that no one of them checks all their signatures. */
  nextBulkRing(): Ring<Endpoint> {
    return this.#bulk[this.#bulkTurn++ % this.#bulk.length]!;
  }

  get epoch(): number {
    return this.#accepted;
  }

  get newestEpoch(): number {
    return this.#newest;
  }

  /** Undefined until the client has been told a log or has chosen one. */
  get logId(): string | undefined {
    return this.#logId;
  }

  acceptEpoch(epoch: number): void {
    this.#named ||= epoch !== 0;
    if (this.#told.reader >= epoch || this.#told.other < epoch) this.#readers = Math.max(this.#readers, epoch);
    this.#accepted = Math.max(this.#accepted, epoch);
    this.#newest = Math.max(this.#newest, epoch);
  }

  /** Notes an error that a call is about to throw, and returns it. */
  tell(caller: Caller, error: unknown): unknown {
    if (error instanceof EpochError) this.#told[caller] = Math.max(this.#told[caller], error.now);
    return error;
  }

  /** Takes the epoch that the reader has named, or zero. */
  beginReading(named: number): Reading {
    return named ? { epoch: named, since: named, caller: "other" } : { epoch: this.#accepted, since: this.#readers, caller: "reader" };
  }

  /** See Bookmarks.take. */
  takeBookmark(reading: Reading, from: number, filter: FilterParameters): Leave {
    return this.#bookmarks.take(reading, from, filter, this.#named);
  }

  /** A lookup starts from no position. */
  beginLookup(): Reading {
    return { epoch: this.#accepted, since: 0, caller: "other" };
  }

  /** Asks until an endpoint settles a read. The request is made once the log is known. */
  async read<Json, Answer>(
    reading: Reading,
    from: number,
    signal: AbortSignal | undefined,
    requestFor: (logId: string) => Request,
    convert: (json: Json, epoch: number) => Answer,
  ): Promise<Answer> {
    const { ring } = this;
    try {
      const info = await this.identity(reading.epoch, signal);
      const epoch = (reading.epoch ||= info.epoch);
      const request = { ...requestFor(info.logId), logId: info.logId, timeoutMs: ring.timeoutMs, signal };
      return await ring.ask(signal, async (endpoint) => {
        // The client may have yet to hear what the recovery kept.
        if (from > 1 && this.#info!.epoch < epoch) await this.identify(endpoint, epoch, signal);
        this.checkStart(reading, from);
        return convert(await endpoint.call<Json>({ ...request, onEpoch: this.epochCheck(endpoint, epoch, signal) }), epoch);
      });
    } catch (error) {
      throw this.tell(reading.caller, error);
    }
  }

  /**
   * Takes the epoch of an answer, which is zero if it stated none, to a call that belongs
   * to an epoch. One that has none yet, as zero says, takes the accepted one.
   */
  checkEpoch(call: number, answer: number): void {
    this.#accepted ||= answer;
    this.#newest = Math.max(this.#newest, answer);
    call ||= this.#accepted;
    if (this.#newest > call) throw new EpochError(call, this.#newest);
    if (answer !== 0 && answer < call) throw endedEpoch(answer);
  }

  /**
   * Returns the epoch of an answer, given the newest that was known before its request. A proxy may drop the headers that state
   * the epoch and name the log, so an answer with no epoch, or a higher one, counts only once the endpoint has said whose it is.
   */
  async answeredIn(endpoint: Endpoint, call: number, before: number, stated: number, signal: AbortSignal | undefined): Promise<number> {
    if (stated !== 0 && stated <= before) return stated;
    const info = this.#checkLog(await this.#askInfo(endpoint, signal));
    if (stated !== 0 || info.epoch === before) return stated || before;
    this.checkEpoch(call, info.epoch);
    throw new Error("the answer states no epoch, and the log's has changed");
  }

  /** For a read that is about to be sent. "Not found" from another epoch is no more to be believed than a record. */
  epochCheck(endpoint: Endpoint, call: number, signal: AbortSignal | undefined): NonNullable<Request["onEpoch"]> {
    const before = this.#newest;
    return async (stated, failure) => {
      if (stated || !failure || permanent(failure)) this.checkEpoch(call, await this.answeredIn(endpoint, call, before, stated, signal));
    };
  }

  /**
   * Stops a reader if a recovery has given out again a position before its start.
   * The client must have learned the log's identity in the reader's epoch.
   */
  checkStart({ epoch, since }: Reading, from: number): void {
    const info = this.#info!;
    const [kept, known] = since ? [keptSince(info, since), since] : keptAlways(info);
    if (known < epoch && from - 1 > kept) throw new EpochError(known, info.epoch);
  }

  /**
   * Stops a writer that has never said which epoch it knows, if the log has had a
   * recovery. That may have lost what the program wrote before it last started.
   */
  checkWriter(): void {
    if (!this.#named && this.#info && this.#info.epoch > FIRST_EPOCH) throw new EpochError(FIRST_EPOCH, this.#info.epoch);
  }

  /** See Client.keptThrough. */
  keptThrough(epoch: number, signal: AbortSignal | undefined): Promise<number> {
    return this.ring.ask(signal, async (endpoint) => {
      const info = await this.identify(endpoint, 0, signal).catch((error: unknown) => {
        if (error instanceof EpochError && this.#info) return this.#info;
        throw error;
      });
      if (info.epoch < this.#newest) throw endedEpoch(info.epoch);
      return keptSince(info, epoch);
    });
  }

  /** Returns what is known of the log, asking only the first time. The call's epoch is as in checkEpoch. */
  async identity(call: number, signal: AbortSignal | undefined): Promise<Info> {
    if (!this.#info) return this.ring.ask(signal, (endpoint) => this.identify(endpoint, call, signal));
    this.checkEpoch(call, 0);
    return this.#info;
  }

  /** Checks that a validator serves the log and the epoch that a call expects. */
  async identify(endpoint: Endpoint, call: number, signal: AbortSignal | undefined): Promise<Info> {
    const info = await this.info(endpoint, call, signal);
    if (info.logId !== NO_LOG) return info;
    const message = `validator ${info.validator} has no log yet; a new cluster needs \`weir found\``;
    throw new ApiError(503, { reason: "catching_up", message });
  }

  /** As identify, but a validator with no log passes. */
  async info(endpoint: Endpoint, call: number, signal: AbortSignal | undefined): Promise<Info> {
    const info = await this.#askInfo(endpoint, signal);
    if (info.logId === NO_LOG) return info;
    if (!this.#logId) {
      // The first validator to answer may be a stranger.
      const chosen = this.ring.endpoints.length > 1 ? await this.#commonestLog(signal) : info.logId;
      if (isDrill(chosen)) throw new StrangerError(`log ${chosen} is a restore drill, which only a client that names it may read`);
      this.#logId ??= chosen;
    }
    this.#checkLog(info);
    if (info.epoch >= (this.#info?.epoch ?? 0)) this.#info = info;
    this.checkEpoch(call, info.epoch);
    return info;
  }

  #checkLog(info: Info): Info {
    if (info.logId !== this.#logId) throw new StrangerError(`validator ${info.validator} holds log ${info.logId}, not ${this.#logId}`);
    return info;
  }

  async #askInfo(endpoint: Endpoint, signal: AbortSignal | undefined): Promise<Info> {
    return toInfo(await endpoint.call<InfoJson>({ path: "/v1/info", timeoutMs: this.ring.timeoutMs, signal }));
  }

  /** Asks all endpoints at once. Once the wait is over, it makes do with the answers that it has. */
  #commonestLog(caller: AbortSignal | undefined): Promise<string> {
    const { endpoints, timeoutMs } = this.ring;
    const poll = new AbortController();
    const forget = onAbort(caller, () => poll.abort());
    const votes = new Map<string, number>();
    let left = endpoints.length;
    let waited = false;
    let timer: NodeJS.Timeout;
    return new Promise<string>((resolve, reject) => {
      const count = () => {
        const [[leader, most] = ["", 0], [, next] = ["", 0]] = [...votes].sort((a, b) => b[1] - a[1]);
        if (most > next && (most > endpoints.length / 2 || waited || left === 0)) resolve(leader);
        else if (left === 0) reject(new UnreachableError("the endpoints do not agree on one log; name the one that you mean by its ID"));
      };
      timer = setTimeout(() => {
        waited = true;
        count();
      }, Math.min(POLL_WAIT_MS, timeoutMs / 2));
      for (const endpoint of endpoints) {
        void this.#askInfo(endpoint, poll.signal)
          .then(({ logId }) => logId, () => NO_LOG)
          .then((logId) => {
            left--;
            if (logId !== NO_LOG) votes.set(logId, (votes.get(logId) ?? 0) + 1);
            count();
          });
      }
    }).finally(() => {
      clearTimeout(timer);
      forget();
      poll.abort();
    });
  }
}

const endedEpoch = (epoch: number) => new Error(`the validator is still in epoch ${epoch}, which a forced recovery ended`);
