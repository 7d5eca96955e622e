// What reads and writes share: the endpoints, the log that they must serve, and the epoch of the writes.

import { epochPrecedes, follows, type Info, type InfoJson, keptSince, NO_LOG, toInfo } from "./api.js";
import type { Endpoint, Request } from "./endpoint.js";
import { Endpoints } from "./endpoints.js";
import { ApiError, EpochError, permanent, StrangerError } from "./errors.js";
import { Fitness, type Rules } from "./nearest.js";
import { Places } from "./places.js";
import { RequestLimit } from "./sizes.js";

const READS_AT_ONCE = 256;

/** A request that is safe to repeat, and what to make of its answer. */
export interface Question<Json, Answer> extends Pick<Request, "path" | "query" | "body" | "token" | "signal"> {
  /** Is set for a writer, to whom "not found" from another epoch says no more than a record would. */
  onlyIn?: number;
  convert: (json: Json, epoch: number) => Answer;
  convertError?: (error: unknown, epoch: number) => unknown;
}

export class Cluster {
  readonly requestLimit = new RequestLimit();
  readonly endpoints: Endpoints;
  readonly #readers: Places;
  #accepted: number; // the epoch that writes name
  #newest: number; // #accepted, or one that a working cluster has since shown
  #info: Info | undefined; // counts only if it is of the newest epoch
  #met = 0; // the epoch of the validator that last said who it is

  constructor(
    each: Endpoint[],
    rules: Omit<Rules<Endpoint>, "probe">,
    readonly logId: string,
    epoch: number,
  ) {
    this.endpoints = new Endpoints(each, { ...rules, probe: (endpoint) => this.#probe(endpoint) });
    this.#readers = new Places(READS_AT_ONCE, this.endpoints.timeoutMs);
    this.#accepted = this.#newest = epoch;
  }

  /** Also spares the client's first call its own question. */
  async #probe(endpoint: Endpoint): Promise<Fitness> {
    const info = toInfo(await endpoint.call<InfoJson>({ path: "/v1/info", timeoutMs: this.endpoints.timeoutMs, background: true }));
    if (info.logId !== this.logId && info.logId !== NO_LOG) return Fitness.NoAnswer;
    if (info.logId === NO_LOG || info.epochUnconfirmed || info.behind) return Fitness.Unfit;
    if (!this.#met) this.#learn(info);
    return Fitness.Fit;
  }

  get epoch(): number {
    return this.#accepted;
  }

  get newestEpoch(): number {
    return this.#newest;
  }

  /** See Client.acceptEpoch. */
  acceptEpoch(epoch: number): void {
    if (epoch === 0 || epoch === this.#accepted) return;
    if (!this.#hasEnded(epoch)) this.#accepted = this.#newest = epoch;
    else if (this.#accepted !== this.#newest) this.#accepted = epoch; // so the next error goes on from there
  }

  /** Whether the newest epoch is known to be later than this one. */
  #hasEnded(epoch: number): boolean {
    return epoch !== this.#newest && (epochPrecedes(epoch, this.#newest) || this.#descendsFrom(epoch));
  }

  /** Whether an epoch is known to be the newest, or one of its ancestors. */
  #descendsFrom(epoch: number): boolean {
    return this.#info?.epoch === this.#newest && keptSince(this.#info, epoch) !== undefined;
  }

  /** Takes the epoch of an answer, which is zero if it stated none, to a writer's call. */
  checkEpoch(call: number, answer: number): void {
    if (this.#newest !== call) throw new EpochError(call, this.#newest);
    if (answer !== 0 && answer !== call) throw otherEpoch(answer, call);
  }

  /** Is ask for lookups and pages, of which a program may want thousands at once. No lease or deadline waits behind them. */
  askInTurn<Json, Answer>(question: Question<Json, Answer>): Promise<Answer> {
    return this.#readers.inTurn(question.signal, () => this.ask(question));
  }

  /** Asks until an endpoint settles the question. */
  async ask<Json, Answer>({ onlyIn, convert, convertError, ...request }: Question<Json, Answer>): Promise<Answer> {
    const { endpoints, logId } = this;
    const { signal } = request;
    await endpoints.ready(signal);
    if (onlyIn) await this.identity(onlyIn, signal);
    else if (!this.#met) await endpoints.ask(signal, (endpoint, signal) => this.meet(endpoint, signal));
    return endpoints.ask(signal, async (endpoint, signal) => {
      let epoch = onlyIn ?? this.#met;
      const onEpoch = async (stated: number, failure: ApiError | undefined) => {
        if (!stated && failure && !permanent(failure)) return; // it speaks of no epoch of ours
        epoch = await this.answeredIn(endpoint, onlyIn, epoch, stated, signal);
        if (onlyIn) this.checkEpoch(onlyIn, epoch);
      };
      try {
        const json = await endpoint.call<Json>({ ...request, logId, signal, timeoutMs: endpoints.timeoutMs, onEpoch });
        return convert(json, epoch);
      } catch (error) {
        throw convertError ? convertError(error, epoch) : error;
      }
    });
  }

  /**
   * Returns the epoch of an answer, given a writer's own and the one that was expected before the request. A proxy may drop the headers
   * that state the epoch and name the log, so an answer with no epoch, or another, counts only once the endpoint has said whose it is.
   */
  async answeredIn(endpoint: Endpoint, call: number | undefined, before: number, stated: number, signal: AbortSignal | undefined): Promise<number> {
    if (stated === before) return stated;
    const { epoch } = await this.meet(endpoint, signal);
    if (stated !== 0 || epoch === before) return stated || before;
    if (call) this.checkEpoch(call, epoch);
    throw new Error("the answer states no epoch, and the log's has changed");
  }

  /** See Client.keptThrough. */
  keptThrough(epoch: number, signal: AbortSignal | undefined): Promise<number> {
    return this.endpoints.ask(signal, async (endpoint, signal) => {
      const info = await this.meet(endpoint, signal);
      if (info.epoch !== this.#newest) throw otherEpoch(info.epoch, this.#newest);
      return keptSince(info, epoch) ?? 0;
    });
  }

  /** Returns what a writer's call must know of the log. It asks only once in each epoch. */
  async identity(call: number, signal: AbortSignal | undefined): Promise<Info> {
    await this.endpoints.ready(signal);
    if (this.#info?.epoch === this.#newest) {
      this.checkEpoch(call, 0);
      return this.#info;
    }
    return this.endpoints.ask(signal, async (endpoint, signal) => {
      const info = await this.meet(endpoint, signal);
      this.checkEpoch(call, info.epoch);
      return info;
    });
  }

  /** Checks that a validator holds the client's log. */
  async meet(endpoint: Endpoint, signal: AbortSignal | undefined): Promise<Info> {
    const info = await this.info(endpoint, signal);
    if (info.logId !== NO_LOG) return info;
    const message = `validator ${info.validator} has no log yet; a new cluster needs \`weir found\``;
    throw new ApiError(503, { reason: "catching_up", message });
  }

  /** As meet, but a validator with no log passes. */
  async info(endpoint: Endpoint, signal: AbortSignal | undefined): Promise<Info> {
    const info = toInfo(await endpoint.call<InfoJson>({ path: "/v1/info", timeoutMs: this.endpoints.timeoutMs, signal }));
    if (info.logId === NO_LOG) return info;
    if (info.logId !== this.logId) throw new StrangerError(`validator ${info.validator} holds log ${info.logId}, not ${this.logId}`);
    this.#learn(info);
    return info;
  }

  #learn(info: Info): void {
    this.#met = info.epoch;
    // An old folder, or one that was restored by mistake, answers too. Its epoch must move no writer.
    if (info.epoch === this.#newest || (!info.epochUnconfirmed && follows(info, this.#newest) && !this.#descendsFrom(info.epoch))) {
      this.#info = info;
      this.#newest = info.epoch;
    }
  }
}

function otherEpoch(epoch: number, own: number): Error {
  const advice = `; writers never go back from epoch ${own}, so if that was given up, run \`weir vouch --after ${own}\` on the cluster that is meant`;
  return new Error(`the validator is in epoch ${epoch}, which has ended or takes no writes yet${epochPrecedes(own, epoch) ? "" : advice}`);
}
