import type { Result, SigningJson, WriteJson } from "./api.js";
import type { Leaf } from "./bundle.js";
import type { Bundler } from "./bundler.js";
import type { CheckIns, Reporter } from "./checkins.js";
import type { Entry } from "./entry.js";
import { ApiError, EpochError } from "./errors.js";
import type { Key } from "./key.js";
import { leavesOf, neverWhole, perEntry, recall, writesIn } from "./legs.js";
import { waitAloneMs } from "./pacer.js";
import type { OnFirstPart } from "./parts.js";
import { newSeed, seedAt } from "./signedorder.js";
import { Signer } from "./signer.js";
import { MAX_REQUEST_WRITES, wireSize, within } from "./sizes.js";
import { type Attempt, submit, type Way } from "./submit.js";
import type { Permit } from "./throttle.js";
import { onAbort } from "./wait.js";

// What one call may have in flight.
export const MAX_REQUESTS_IN_FLIGHT = 256;
const MAX_WRITES_IN_FLIGHT = 8192;
export const MAX_BYTES_IN_FLIGHT = 16 << 20;
/** The wait of an entry that is too large even alone, which only a change to the proxy can help. */
const PROXY_RETRY_MS = 1000;
/** Spaces out the searches for writes whose own wait is over. */
const RECALL_EVERY_MS = 20;
/** Spaces a call's searches for the entries that are too late to send. */
const SWEEP_EVERY_MS = 50;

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
  /** It has been refused in a bundle. */
  single?: boolean;
  /** A validator has called it so. */
  late?: boolean;
  /** It is sent although it is overdue, since the log will judge it. */
  insists?: boolean;
  /** That of each bundle which it begins. The leader finds an exact repeat of one with a single lookup. */
  seed?: Buffer;
  /** The commits of its legs that are known so far. */
  held?: Result[];
}

export interface Sender extends Reporter {
  checkIns: CheckIns;
  bundler: Bundler;
}

const sizeOf = ({ entry }: Outgoing) => entry.legs.reduce((bytes, leg) => bytes + wireSize(leg), wireSize(entry.payload));

/** A request's part of MAX_BYTES_IN_FLIGHT, which so bounds the writes as well. */
export const weightOf = (group: Outgoing[]): number =>
  group.reduce((sum, outgoing) => sum + Math.max(sizeOf(outgoing), MAX_BYTES_IN_FLIGHT / MAX_WRITES_IN_FLIGHT), 0);

/** Of at most MAX_REQUEST_WRITES entries, the sizes of the first that may go in one request. */
export function fitRequest({ cluster }: Sender, next: Outgoing[]): number[] {
  const { length } = within(next.map(({ entry }) => 1 + entry.legs.length), MAX_REQUEST_WRITES);
  return within(next.slice(0, length).map(sizeOf), cluster.requestLimit.bytes);
}

/** Makes one request, which is ordered if it has an order. */
export async function send(
  { cluster, key, throttle, outbox, checkIns, bundler }: Sender,
  epoch: number,
  permit: Permit,
  group: Outgoing[],
  way: Way,
  signal: AbortSignal | undefined,
): Promise<Attempt> {
  const signedOrder = key.signsOrder ? way.order : undefined;
  const runs = bundler.plan(group, signedOrder !== undefined);
  const writes: string[] = [];
  for (const run of runs) writes.push(...signRun(key, cluster.logId, run, signedOrder && seedAt(signedOrder, writes.length)));
  const began = performance.now();
  throttle.charge(writes.length - group.length);
  const report = outbox.report(throttle.inFlight, group.length);
  const header = report && `waiting=${report.waiting}, oldest_ms=${report.oldestMs}, time_us=${report.timeUs}`;
  // Legs have one result, which needs all of theirs.
  const onFirstPart: OnFirstPart = (results) => way.onFirstPart(writes.length === group.length ? results : []);
  const attempt = await submit(cluster, { writes, bytes: permit.bytes, epoch, outbox: header, ...way, onFirstPart }, signal);
  recall(group, attempt.results);
  attempt.results = perEntry(group, attempt.results);
  if (group.length === 1 && attempt.results[0]!.reason === "proxy_limit") attempt.results = [{ ...attempt.results[0]!, retryAfterMs: PROXY_RETRY_MS }];
  bundler.hear(runs, attempt.results);
  const [first] = attempt.results;
  if (report && first?.outcome === "committed") checkIns.committed(performance.now() - began, report, Boolean(first.duplicate));
  if (first?.outcome === "committed") throttle.committed(permit, performance.now() - began);
  throttle.land(permit, performance.now() - began, attempt.error === undefined || attempt.error instanceof ApiError);
  return attempt;
}

/** Returns the JSON of some writes that share a signature. A bundle is signed anew for each attempt, whose entries may be others. */
function signRun(key: Key, logId: string, run: Outgoing[], placeSeed: Buffer | undefined): string[] {
  if (!placeSeed && writesIn(run) === 1) return [(run[0]!.signed ??= signOne(key, logId, run[0]!))];
  const entries = run.flatMap(({ entry }) => leavesOf(entry));
  const seed = placeSeed ?? (run[0]!.seed ??= newSeed());
  const bundle = { count: entries.length, seed: seed.toString("base64") };
  const signature = key.signBundle(logId, seed, entries).toString("base64");
  return entries.map((entry, i) => toJson(key, entry, i === 0 ? { signature, bundle } : {}));
}

function signOne(key: Key, logId: string, { entry, signature }: Outgoing): string {
  const { id, payload } = entry;
  return toJson(key, entry, { signature: signature ?? (entry.void ? key.signVoid(logId, id) : key.sign(logId, id, payload)).toString("base64") });
}

function toJson(key: Key, entry: Leaf, signing: SigningJson): string {
  return JSON.stringify({
    gateway: key.gateway,
    id: entry.id,
    payload: entry.payload.toString("base64"),
    ...signing,
    key_version: key.version,
    ...(entry.void && { void: true }),
  } satisfies Omit<WriteJson, "signature">);
}

/** Whether an entry's last attempt has failed only for its bundle. */
export const unbundled = ({ entry }: Outgoing): boolean => entry.result.reason === "unbundle";

/** Gives an entry the result of an attempt in an epoch. */
export function take({ outbox }: Sender, outgoing: Outgoing, result: Result, epoch: number | undefined): void {
  const hasLegs = outgoing.entry.legs.length > 0;
  if (result.reason === "unbundle" && outgoing.single && (hasLegs || result.message)) result = neverWhole(result, hasLegs);
  outgoing.entry.record(result, epoch);
  outbox.answered(outgoing.entry);
  if (outgoing.entry.settled) outgoing.signature = outgoing.signed = undefined;
  if (result.reason === "unbundle") outgoing.single = true;
  outgoing.late = result.reason === "late";
  if (outgoing.late && !hasLegs) outgoing.single = true; // it may be for another write of its bundle
  const waitMs = waitAloneMs(result, outgoing.attempts++);
  if (waitMs > 0) outgoing.due = performance.now() + waitMs;
}

/** Waits for the pace. It gives no permit if a moment passes first, or the gateway hears of another deadline. */
export async function awaitTurn(
  { throttle, deadline }: Sender,
  first: Outgoing,
  fit: number[],
  until: number,
  signal: AbortSignal | undefined,
  ordered = false,
): Promise<Permit | undefined> {
  signal?.throwIfAborted();
  const permit = throttle.try(fit, true, ordered);
  if (permit) return permit;
  const brief = new AbortController();
  const stop = () => brief.abort();
  const timer = until < Infinity ? setTimeout(stop, Math.min(Math.max(until - performance.now(), 0), 60_000)) : undefined;
  const forgets = [onAbort(signal, stop), onAbort(deadline.outdated, stop)];
  try {
    return await throttle.wait(fit, brief.signal, ordered, deadline.urgency(first));
  } catch {
    signal?.throwIfAborted();
    return undefined;
  } finally {
    clearTimeout(timer);
    for (const forget of forgets) forget();
  }
}

/** The entries of one call: those still to send, and the requests under way. */
export class Flight {
  #waiting: Outgoing[]; // a stack, with the next to go last
  readonly #unsettled: Outgoing[] = [];
  #aside: Outgoing[] = []; // none is due before #recall
  #overdue: Outgoing[] = []; // too late to send
  #sweepAt = 0;
  #wakeAt = Infinity;
  #sweptBy: AbortSignal | undefined;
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
    return this.#aside.length + this.#overdue.length;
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
    for (const outgoing of back.reverse()) (outgoing.late ? this.#overdue : outgoing.due > now ? this.#aside : this.#waiting).push(outgoing);
    if (back.length > 0 && this.#overdue.length + this.sender.deadline.ms > 0) this.#wakeAt = this.#sweepAt;
  }

  /** Sets aside the entries that are too late to send, and asks about those whose deadlines have passed. */
  sweep(): void {
    const { deadline } = this.sender;
    const now = performance.now();
    if (deadline.ms === 0 && this.#overdue.length === 0) return void (this.#wakeAt = Infinity);
    if (now < this.#sweepAt && deadline.outdated === this.#sweptBy) return;
    [this.#sweepAt, this.#sweptBy] = [now + SWEEP_EVERY_MS, deadline.outdated];
    let next = Infinity;
    const [overdue, due]: [Outgoing[], Outgoing[]] = [[], []];
    const inTime = (outgoing: Outgoing) => {
      const last = deadline.lastChance(outgoing);
      const at = last > now ? last : deadline.askAt(outgoing);
      if (at > now) next = Math.min(next, at);
      if (last <= now) (at > now ? overdue : due).push(outgoing);
      return last > now;
    };
    this.#aside = this.#aside.filter(inTime);
    this.#waiting = this.#waiting.concat(this.#overdue).filter(inTime); // the deadline may have changed
    this.#overdue = overdue;
    if (due.length > 0) {
      const asked = deadline.learnFates(this.sender, this.epoch, due, this.signal);
      this.#fly([], asked.then(() => due.forEach((outgoing) => outgoing.entry.settled || (outgoing.insists ? this.#unsettled : this.#overdue).push(outgoing))));
    }
    this.#wakeAt = Math.max(this.#requests > 0 ? now : next, this.#sweepAt); // whatever lands may be due at once
  }

  /** Sends the next entries once the pace allows, unless the call has to sweep first. */
  async launchInTurn(): Promise<void> {
    const fit = await this.fitSigned();
    const permit = await awaitTurn(this.sender, this.#waiting.at(-1)!, fit, this.#wakeAt, this.signal);
    if (permit) this.launch(permit);
  }

  /** Puts back only the entries that have been refused for their bundle, and so have yet to have their attempt. */
  requeueUnbundled(): void {
    const back = this.#unsettled.splice(0).filter((outgoing) => unbundled(outgoing) && outgoing.attempts === 1);
    this.#waiting.push(...back.reverse());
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
    if (this.sender.deadline.ms > 0) this.#wakeAt = this.#sweepAt;
    this.#fly(group, this.#attempt(permit, group));
  }

  #fly(group: Outgoing[], request: Promise<void>): void {
    this.#count(group, 1);
    request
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
    if (this.aside === 0 && (this.sender.deadline.ms === 0 || !this.full)) return this.land();
    this.signal?.throwIfAborted();
    const timer = setTimeout(() => this.#onLanding(), this.#aside.length > 0 ? RECALL_EVERY_MS : SWEEP_EVERY_MS);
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
        if (result.outcome === "refused" && result.reason !== "unbundle") group[i]!.entry.refused(result);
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
