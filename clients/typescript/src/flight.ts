import type { Result, WriteJson } from "./api.js";
import type { CheckIns, Reporter } from "./checkins.js";
import type { Entry } from "./entry.js";
import { ApiError, EpochError } from "./errors.js";
import type { Key } from "./key.js";
import { waitAloneMs } from "./pacer.js";
import { Signer } from "./signer.js";
import { MAX_REQUEST_WRITES, wireSize, within } from "./sizes.js";
import { type Attempt, submit, type Way } from "./submit.js";
import type { Permit } from "./throttle.js";

// What one call may have in flight.
export const MAX_REQUESTS_IN_FLIGHT = 256;
const MAX_WRITES_IN_FLIGHT = 8192;
export const MAX_BYTES_IN_FLIGHT = 16 << 20;
/** Spaces out the searches for writes whose own wait is over. */
const RECALL_EVERY_MS = 20;

/** An entry within one call, which signs it only once. */
export interface Outgoing {
  entry: Entry;
  /** In base64, if the Signer has made it. */
  signature?: string | undefined;
  /** The whole write as JSON, until it is settled. */
  signed?: string | undefined;
  attempts: number;
  /** The end of a wait that holds back this write alone. */
  due: number;
}

export interface Sender extends Reporter {
  checkIns: CheckIns;
}

const sizeOf = ({ entry }: Outgoing) => wireSize(entry.payload);

/** A request's part of MAX_BYTES_IN_FLIGHT, which so bounds the writes as well. */
export const weightOf = (group: Outgoing[]): number =>
  group.reduce((sum, outgoing) => sum + Math.max(sizeOf(outgoing), MAX_BYTES_IN_FLIGHT / MAX_WRITES_IN_FLIGHT), 0);

/** Of at most MAX_REQUEST_WRITES entries, the sizes of the first that may go in one request. */
export const fitRequest = ({ cluster }: Sender, next: Outgoing[]): number[] => within(next.map(sizeOf), cluster.requestLimit.bytes);

/** Makes one request, which is ordered if it has an order. */
export async function send(
  { cluster, key, throttle, outbox, checkIns }: Sender,
  epoch: number,
  permit: Permit,
  group: Outgoing[],
  way: Way,
  signal: AbortSignal | undefined,
): Promise<Attempt> {
  const writes = group.map((outgoing) => (outgoing.signed ??= sign(key, cluster.logId, outgoing)));
  const began = performance.now();
  const report = outbox.report(throttle.inFlight, writes.length);
  const header = report && `waiting=${report.waiting}, oldest_ms=${report.oldestMs}, time_us=${report.timeUs}`;
  const attempt = await submit(cluster, { writes, bytes: permit.bytes, epoch, outbox: header, ...way }, signal);
  const [first] = attempt.results;
  if (report && first?.outcome === "committed") checkIns.committed(performance.now() - began, report, Boolean(first.duplicate));
  if (first?.outcome === "committed") throttle.committed(permit, performance.now() - began);
  throttle.land(permit, performance.now() - began, attempt.error === undefined || attempt.error instanceof ApiError);
  return attempt;
}

function sign(key: Key, logId: string, { entry, signature }: Outgoing): string {
  const { id, payload } = entry;
  return JSON.stringify({
    gateway: key.gateway,
    id,
    payload: payload.toString("base64"),
    signature: signature ?? (entry.void ? key.signVoid(logId, id) : key.sign(logId, id, payload)).toString("base64"),
    key_version: key.version,
    ...(entry.void && { void: true }),
  } satisfies WriteJson);
}

/** Gives an entry the result of an attempt in an epoch. */
export function take({ outbox }: Sender, outgoing: Outgoing, result: Result, epoch: number | undefined): void {
  outgoing.entry.record(result, epoch);
  outbox.answered(outgoing.entry);
  if (outgoing.entry.settled) outgoing.signature = outgoing.signed = undefined;
  const waitMs = waitAloneMs(result, outgoing.attempts++);
  if (waitMs > 0) outgoing.due = performance.now() + waitMs;
}

/** The entries of one call: those still to send, and the requests under way. */
export class Flight {
  readonly #waiting: Outgoing[]; // a stack, with the next to go last
  readonly #unsettled: Outgoing[] = [];
  readonly #aside: Outgoing[] = []; // none is due before #recall
  readonly #signer: Signer;
  readonly #entries: number;
  #recall = 0;
  #requests = 0;
  #writes = 0;
  #bytes = 0;
  #onLanding = () => {};
  #error: unknown;

  constructor(
    private readonly sender: Sender,
    private readonly epoch: number,
    entries: Entry[],
    private readonly signal: AbortSignal | undefined,
  ) {
    const outgoing = entries.map((entry) => ({ entry, attempts: 0, due: 0 }));
    this.#signer = new Signer(sender, outgoing);
    this.#entries = entries.length;
    this.#waiting = [...outgoing].reverse();
  }

  get waiting(): number {
    return this.#waiting.length;
  }

  /** How many writes are waiting by themselves. */
  get aside(): number {
    return this.#aside.length;
  }

  get requests(): number {
    return this.#requests;
  }

  /** Whether a request has met something that ends the call. */
  get failed(): boolean {
    return this.#error !== undefined;
  }

  get full(): boolean {
    return (
      this.#requests >= MAX_REQUESTS_IN_FLIGHT || this.#writes >= MAX_WRITES_IN_FLIGHT || this.#bytes >= MAX_BYTES_IN_FLIGHT
    );
  }

  /** Puts the entries that came back unsettled ahead of those that wait, once any wait of their own is over. */
  requeue(): void {
    const now = performance.now();
    let back = this.#unsettled.splice(0);
    if (now >= this.#recall) {
      back = this.#aside.splice(0).concat(back);
      this.#recall = now + RECALL_EVERY_MS;
    }
    for (const outgoing of back.reverse()) (outgoing.due > now ? this.#aside : this.#waiting).push(outgoing);
  }

  /** The sizes of the next entries that fit in one request. */
  fit(): number[] {
    return fitRequest(this.sender, this.#waiting.slice(-MAX_REQUEST_WRITES).reverse());
  }

  /** As fit, once those entries are signed. */
  async fitSigned(): Promise<number[]> {
    const fit = this.fit();
    await this.#signer.reach(this.#entries - this.waiting + fit.length);
    return fit;
  }

  /** Sends the next entries, which the throttle has let through. */
  launch(permit: Permit): void {
    const group = this.#waiting.splice(-permit.writes).reverse();
    this.#count(group, 1);
    this.#attempt(permit, group)
      .catch((error: unknown) => (this.#error ??= error))
      .finally(() => {
        this.#count(group, -1);
        this.#onLanding();
      });
  }

  /** Waits for one request. */
  land(): Promise<void> {
    return new Promise((resolve) => (this.#onLanding = resolve));
  }

  /** Waits for one request, or until writes that were set aside may be due. */
  async landOrRecall(): Promise<void> {
    if (this.aside === 0) return this.land();
    this.signal?.throwIfAborted();
    const timer = setTimeout(() => this.#onLanding(), RECALL_EVERY_MS);
    await this.land();
    clearTimeout(timer);
  }

  /** Waits for every request, so that no entry changes after the call. */
  async finish(): Promise<void> {
    while (this.#requests > 0) await this.land();
    if (this.failed) throw this.#error;
  }

  #count(group: Outgoing[], sign: 1 | -1): void {
    this.#requests += sign;
    this.#writes += sign * group.length;
    for (const outgoing of group) this.#bytes += sign * sizeOf(outgoing);
  }

  async #attempt(permit: Permit, group: Outgoing[]): Promise<void> {
    const heard = new Set<number>();
    // It returns the results that are news. A first part is checked against no epoch, so only its refusals count.
    const hear = (all: (Result | undefined)[], last: boolean, epoch?: number) =>
      all.filter((result, i) => {
        if (!result || heard.has(i) || (!last && result.outcome !== "refused")) return false;
        take(this.sender, group[i]!, result, epoch);
        if (result.outcome === "refused") group[i]!.entry.refused(result);
        return heard.add(i);
      });
    const way: Way = {
      turns: this.sender.cluster.endpoints.round(group.length === MAX_REQUEST_WRITES),
      onFirstPart: (results) => this.sender.throttle.answer(hear(results, false)),
    };
    const { error, ...attempt } = await send(this.sender, this.epoch, permit, group, way, this.signal);
    const results = hear(attempt.results, true, attempt.epoch);
    this.#unsettled.push(...group.filter(({ entry }) => !entry.settled));
    // One caller's giving up is no reason to pause the others.
    this.sender.throttle.answer(error && this.signal?.aborted ? results.map(() => undefined) : results);
    if (error instanceof EpochError) throw error;
  }
}
