// What reads and writes share: the endpoints, and which log and epoch they must serve.

import { type Info, type InfoJson, NO_LOG, toInfo } from "./api.js";
import type { Endpoint } from "./endpoint.js";
import { ApiError, EpochError, WrongLogError } from "./errors.js";
import type { Ring } from "./ring.js";

export class Cluster {
  readonly #bulk: Ring<Endpoint>[];
  #bulkTurn = 0;
  #logId: string | undefined;
  #info: Info | undefined;
  #accepted: number; // the epoch that the caller knows of
  #newest: number; // the highest epoch seen

  constructor(
    readonly ring: Ring<Endpoint>,
    logId: string | undefined,
    epoch: number,
  ) {
    this.#bulk = ring.fanOut();
    this.#logId = logId;
    this.#accepted = this.#newest = epoch;
  }

  /** Full requests take turns among the validators, so that no one of them checks all their signatures. */
  nextBulkRing(): Ring<Endpoint> {
    return this.#bulk[this.#bulkTurn++ % this.#bulk.length]!;
  }

  get epoch(): number {
    return this.#accepted;
  }

  acceptEpoch(epoch: number): void {
    this.#accepted = Math.max(this.#accepted, epoch);
    this.#newest = Math.max(this.#newest, epoch);
  }

  /** Takes the epoch of an answer, which is zero if it stated none. */
  readonly checkEpoch = (epoch: number): void => {
    this.#accepted ||= epoch;
    this.#newest = Math.max(this.#newest, epoch);
    if (this.#newest > this.#accepted) throw new EpochError(this.#accepted, this.#newest);
    if (epoch !== 0 && epoch < this.#newest) {
      throw new Error(`the validator is still in epoch ${epoch}, which a forced recovery ended`);
    }
  };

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
    const info = toInfo(await endpoint.call<InfoJson>({ path: "/v1/info", timeoutMs: this.ring.timeoutMs, signal }));
    if (info.logId === NO_LOG) return info;
    this.#logId ??= info.logId;
    if (info.logId !== this.#logId) {
      throw new WrongLogError(`this is another log: validator ${info.validator} holds ${info.logId}, not ${this.#logId}`);
    }
    this.#info = info;
    this.checkEpoch(info.epoch);
    return info;
  }
}
