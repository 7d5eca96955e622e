// What reads and writes share: the endpoints, and which log and epoch they must serve.

import { type Info, type InfoJson, isDrill, keptSince, NO_LOG, toInfo } from "./api.js";
import type { Endpoint, Request } from "./endpoint.js";
import { ApiError, EpochError, permanent, StrangerError, UnreachableError } from "./errors.js";
import type { Ring } from "./ring.js";
import { RequestLimit } from "./sizes.js";
import { onAbort } from "./wait.js";

/** The epoch of a log that has never been recovered. */
const FIRST_EPOCH = 1;
/** How long a client that was told no log waits for most of its endpoints to name one. */
const POLL_WAIT_MS = 1000;

export class Cluster {
  readonly requestLimit = new RequestLimit();
  readonly #bulk: Ring<Endpoint>[];
  #bulkTurn = 0;
  #logId: string | undefined;
  #info: Info | undefined;
  #accepted: number; // the epoch that the caller knows of
  #newest: number; // the highest epoch seen
  // Until the caller has named an epoch, it may read on only from the last position that this client has given it.
  #toldEpoch: boolean;
  #readThrough = 0;

  constructor(
    readonly ring: Ring<Endpoint>,
    logId: string | undefined,
    epoch: number,
  ) {
    this.#bulk = ring.fanOut();
    this.#logId = logId;
    this.#accepted = this.#newest = epoch;
    this.#toldEpoch = epoch !== 0;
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
    this.#toldEpoch ||= epoch !== 0;
    this.#accepted = Math.max(this.#accepted, epoch);
    this.#newest = Math.max(this.#newest, epoch);
  }

  /** Asks until an endpoint settles a read. */
  async read<Json, Answer>(request: Request, convert: (json: Json) => Answer): Promise<Answer> {
    const { ring } = this;
    return ring.ask(request.signal, (endpoint) => {
      const onEpoch = this.epochCheck(endpoint, request.signal);
      return endpoint.call<Json>({ ...request, logId: this.#logId, timeoutMs: ring.timeoutMs, onEpoch }).then(convert);
    });
  }

  /** Takes the epoch of an answer, which is zero if it stated none. */
  checkEpoch(epoch: number): void {
    this.#accepted ||= epoch;
    this.#newest = Math.max(this.#newest, epoch);
    if (this.#newest > this.#accepted) throw new EpochError(this.#accepted, this.#newest);
    if (epoch !== 0 && epoch < this.#newest) throw endedEpoch(epoch);
  }

  /**
   * Returns the epoch of an answer, given the newest that was known before its request. A proxy may drop the headers that state
   * the epoch and name the log, so an answer with no epoch, or a higher one, counts only once the endpoint has said whose it is.
   */
  async answeredIn(endpoint: Endpoint, before: number, stated: number, signal: AbortSignal | undefined): Promise<number> {
    if (stated !== 0 && stated <= before) return stated;
    const info = this.#checkLog(await this.#askInfo(endpoint, signal));
    if (stated !== 0 || info.epoch === before) return stated || before;
    this.checkEpoch(info.epoch);
    throw new Error("the answer states no epoch, and the log's has changed");
  }

  /** For a read that is about to be sent. "Not found" from another epoch is no more to be believed than a record. */
  epochCheck(endpoint: Endpoint, signal: AbortSignal | undefined): NonNullable<Request["onEpoch"]> {
    const before = this.#newest;
    return async (stated, failure) => {
      if (stated || !failure || permanent(failure)) this.checkEpoch(await this.answeredIn(endpoint, before, stated, signal));
    };
  }

  /**
   * Stops a reader that resumes at a position without saying in which epoch it
   * read the ones before, if a recovery has given any of those out again.
   */
  checkStart(info: Info, from: number): void {
    if (this.#toldEpoch || from - 1 <= Math.max(keptSince(info, FIRST_EPOCH), this.#readThrough)) return;
    throw new EpochError(FIRST_EPOCH, info.epoch);
  }

  /** Lets a reader that checkStart has passed go on from where it got to. */
  noteRead(position: number): void {
    this.#readThrough = Math.max(this.#readThrough, position);
  }

  /** See Client.keptThrough. */
  keptThrough(epoch: number, signal: AbortSignal | undefined): Promise<number> {
    return this.ring.ask(signal, async (endpoint) => {
      const info = await this.identify(endpoint, signal).catch((error: unknown) => {
        if (error instanceof EpochError && this.#info) return this.#info;
        throw error;
      });
      if (info.epoch < this.#newest) throw endedEpoch(info.epoch);
      return keptSince(info, epoch);
    });
  }

  /** Returns what is known of the log, asking only the first time. */
  async identity(signal: AbortSignal | undefined): Promise<Info> {
    if (!this.#info) return this.ring.ask(signal, (endpoint) => this.identify(endpoint, signal));
    this.checkEpoch(0);
    return this.#info;
  }

  /** Checks that a validator serves the expected log. */
  async identify(endpoint: Endpoint, signal: AbortSignal | undefined): Promise<Info> {
    const info = await this.info(endpoint, signal);
    if (info.logId !== NO_LOG) return info;
    const message = `validator ${info.validator} has no log yet; a new cluster needs \`weir found\``;
    throw new ApiError(503, { reason: "catching_up", message });
  }

  /** As identify, but a validator with no log passes. */
  async info(endpoint: Endpoint, signal: AbortSignal | undefined): Promise<Info> {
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
    this.checkEpoch(info.epoch);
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
