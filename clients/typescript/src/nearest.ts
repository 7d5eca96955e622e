// Chooses among endpoints: it prefers those that are near and well, and gives up every request of one that
// has fallen silent. It sends nothing while it is not used. It is internal/endpoint/nearest, which gives the reasons.

import { randomInt } from "node:crypto";
import { Name } from "./names.js";
import { onAbort } from "./wait.js";

const NEAR_SLACK_MS = 4;
const SURVEY_EVERY_MS = 30_000;
const SURVEY_REQUESTS = 1000;
const LOOK_UP_EVERY_MS = 30_000;
const LEAST_REST_MS = 1000;
const MOST_REST_MS = 30_000;
/** How long an endpoint may answer nothing while another does. */
const SILENCE_MS = 1500;
const STEP_MS = SILENCE_MS / 36;
const PROBE_WAIT_MS = 8 * STEP_MS;
const ASK_AFTER_MS = SILENCE_MS - 2 * PROBE_WAIT_MS;
/** How many times as long as another's a member's probe may take. */
const SLOWER = 3;
const MOST_DOUBLINGS = 6;

/** What was last learnt of a member. Lower is better. */
enum State {
  Live,
  Unknown,
  Left,
  Quiet,
}

/** How well a probe went. */
export enum Fitness {
  NoAnswer,
  Unfit,
  Fit,
}

export interface Target<T> {
  readonly url: string;
  /** Returns the endpoint at one of its name's addresses. */
  at(address: string): T;
  close(): void;
}

export interface Rules<T> {
  probe(endpoint: T): Promise<Fitness>;
  timeoutMs: number;
  onFailure(error: unknown): void;
}

/** An endpoint that has been chosen. */
export interface Turn<T> {
  endpoint: T;
  /** Whether none was nearer or fitter. */
  best: boolean;
  /** Starts a request, whose signal also aborts if the endpoint falls silent. The caller owes one end. */
  begin(caller: AbortSignal | undefined): { signal: AbortSignal; end(answered: boolean): void };
  /** Takes a part of an answer. */
  heard(): void;
  /** Takes a failure that another endpoint might not have. With no reason, onFailure is not told. */
  leave(why: unknown): void;
  /** Takes its word that it is slow. For a rest, any other that is as near comes before it. */
  avoid(): void;
  /** Whether it has said so, and another is better. */
  outranked(): boolean;
}

/** A time for which an endpoint is spared. Each is twice as long as the last, if it follows that soon. */
class Rest {
  since = -Infinity;
  #ms = 0;

  begin(): void {
    const now = performance.now();
    this.#ms = now - this.since > 2 * MOST_REST_MS ? LEAST_REST_MS : Math.min(2 * this.#ms, MOST_REST_MS);
    this.since = now;
  }

  over(now: number): boolean {
    return now - this.since >= this.#ms;
  }
}

/** One endpoint at one address. */
class Member<T> {
  state = State.Unknown;
  dropped = false;
  leaves = 0;
  readonly rest = new Rest();
  slow = false;
  readonly slowRest = new Rest();
  /** The quickest probe of the last two surveys. */
  trips = [Infinity, Infinity];
  probe = { began: -Infinity, running: false, askedAt: -Infinity, tookMs: 0, found: Fitness.NoAnswer };
  readonly open = new Set<AbortController>();
  /** It has owed any answer since the first, and one to a request since the second. */
  owedSince: number | undefined;
  awaitedSince: number | undefined;

  constructor(
    readonly endpoint: T,
    readonly name: Name | undefined,
    /** Is missing until the name has been looked up. */
    readonly address?: string,
  ) {}

  /** Is zero if none has been measured. */
  get trip(): number {
    const trip = Math.min(...this.trips);
    return trip < Infinity ? trip : 0;
  }

  heard(): void {
    this.owedSince = this.open.size > 0 ? performance.now() : undefined;
  }
}

export class Nearest<T extends Target<T>> {
  /** In a random order, so that clients spread. One that is left goes to the end. */
  #members: Member<T>[] = [];
  /** Those that take new requests, best first. The first #equals are as good as each other. */
  #ranked: Member<T>[] = [];
  #equals = 1;
  #spread = 0;
  #survey = { at: -Infinity, requests: SURVEY_REQUESTS };
  /** Those who wait for the first probes. It is missing once nobody need. */
  #waiters: Set<() => void> | undefined = new Set();
  #watching = false;
  /** Counts the times that members were found silent since any answered a request. */
  #verdicts = 0;
  #verdictAt = -Infinity;
  #closed = false;

  constructor(
    endpoints: T[],
    readonly rules: Rules<T>,
  ) {
    for (const endpoint of endpoints) this.#admit(new Member(endpoint, Name.of(endpoint.url)));
    this.#rank();
  }

  close(): void {
    this.#closed = true;
    this.#decide();
    for (const { endpoint } of this.#members) endpoint.close();
  }

  /** Waits until the first probes have found an endpoint that is worth a request, or cannot. */
  async ready(signal: AbortSignal | undefined): Promise<void> {
    if (!this.#waiters) return;
    this.#tend();
    this.#rank();
    if (!this.#waiters || signal?.aborted) return;
    const alive = setInterval(() => {}, this.rules.timeoutMs); // probes keep no program from ending
    let forget = () => {};
    await new Promise<void>((resolve) => {
      this.#waiters?.add(resolve);
      forget = onAbort(signal, resolve);
    });
    forget();
    clearInterval(alive);
  }

  /** Yields each endpoint once: always the best of those that remain. With spread, those that are equally good take turns. */
  *round(spread = false): Generator<Turn<T>> {
    for (const tried = new Set<Member<T>>(); ; spread = false) {
      this.#tend();
      const i = spread ? ++this.#spread % this.#equals : this.#ranked.findIndex((m) => !tried.has(m));
      if (i < 0) return;
      tried.add(this.#ranked[i]!);
      yield this.#turn(this.#ranked[i]!, i < this.#equals);
    }
  }

  #turn(m: Member<T>, best: boolean): Turn<T> {
    const { leaves } = m;
    const heard = () => {
      m.heard();
      m.awaitedSince = undefined;
      this.#verdicts = 0;
    };
    const leave = (why: unknown) => void (m.leaves === leaves && this.#leave(m, State.Left, why));
    const begin = (caller: AbortSignal | undefined) => {
      const request = new AbortController();
      const began = performance.now();
      const forget = onAbort(caller, () => request.abort(caller?.reason));
      if (caller?.aborted) request.abort(caller.reason);
      m.open.add(request);
      m.owedSince ??= began;
      if (!this.#watching) this.#lookAfter(ASK_AFTER_MS);
      const end = (answered: boolean) => {
        forget();
        m.open.delete(request);
        if (m.dropped) this.#drop(() => false);
        if (answered) heard();
        else if (m.leaves === leaves && performance.now() - (m.awaitedSince ??= began) >= this.rules.timeoutMs) leave(undefined);
      };
      return { signal: request.signal, end };
    };
    const outranked = () => m.slow && this.#ranked.indexOf(m) >= this.#equals;
    return { endpoint: m.endpoint, best, begin, heard, leave, avoid: () => this.#avoid(m), outranked };
  }

  #avoid(m: Member<T>): void {
    if (m.slow || this.#members.some(({ slowRest }) => performance.now() - slowRest.since < LEAST_REST_MS)) return;
    for (const other of this.#members) other.slow = other === m;
    m.slowRest.begin();
    this.#putLast(m);
    this.#rank();
  }

  #putLast(m: Member<T>): void {
    this.#members.sort((a, b) => Number(a === m) - Number(b === m));
  }

  #admit(m: Member<T>): Member<T> {
    this.#members.splice(randomInt(this.#members.length + 1), 0, m);
    return m;
  }

  #drop(unwanted: (m: Member<T>) => boolean): void {
    this.#members = this.#members.filter((m) => {
      const stays = !(m.dropped ||= unwanted(m)) || m.open.size > 0;
      if (!stays) m.endpoint.close();
      return stays;
    });
    this.#rank();
  }

  #leave(m: Member<T>, state: State, why: unknown): void {
    this.#putLast(m);
    m.leaves++;
    m.state = Math.max(m.state, state);
    m.awaitedSince = undefined;
    m.rest.begin();
    this.#lookUp(m);
    this.#rank();
    if (why !== undefined) this.rules.onFailure(why);
  }

  #nearLimit(): number {
    return Math.min(...this.#ranked.filter((m) => m.state === State.Live).map(({ trip }) => 1.25 * trip + NEAR_SLACK_MS));
  }

  #rank(): void {
    const ranked = (this.#ranked = this.#members.filter((m) => !m.dropped));
    const limit = this.#nearLimit();
    const better = (a: Member<T>, b: Member<T>) =>
      a.state === State.Live && b.state === State.Live
        ? Math.max(a.trip, limit) - Math.max(b.trip, limit) || Number(a.slow) - Number(b.slow)
        : a.state - b.state;
    const first = ranked.sort(better)[0]!;
    this.#equals = first.state === State.Live ? ranked.filter((m) => better(first, m) === 0).length : 1;
    if (this.#survey.at === -Infinity) return;
    if (!ranked.some((m) => (m.state === State.Unknown || first.state === State.Quiet) && (m.probe.running || m.name?.busy))) this.#decide();
  }

  #decide(): void {
    this.#waiters?.forEach((wake) => wake());
    this.#waiters = undefined;
  }

  /** Does what a request has made due. */
  #tend(): void {
    const now = performance.now();
    if (++this.#survey.requests >= SURVEY_REQUESTS && now - this.#survey.at >= SURVEY_EVERY_MS) {
      this.#survey = { at: now, requests: 0 };
      for (const m of this.#ranked) this.#measure(m);
    }
    this.#ranked.forEach((m, i) => {
      if (i < this.#equals) this.#lookUp(m, LOOK_UP_EVERY_MS);
      if (m.slow && m.slowRest.over(now)) {
        m.slow = false;
        this.#rank();
      }
      if (m.state < State.Left || m.probe.running || !m.rest.over(now) || m.trip > this.#nearLimit()) return;
      m.rest.since = now;
      this.#lookUp(m);
      this.#measure(m);
    });
  }

  #lookUp({ name, endpoint }: Member<T>, olderThanMs?: number): void {
    if (this.#closed) return;
    name?.refresh((addresses) => {
      const held = this.#ranked.filter((m) => m.name === name);
      for (const address of addresses) {
        if (!held.some((m) => m.address === address)) this.#measure(this.#admit(new Member(endpoint.at(address), name, address)));
      }
      for (const m of addresses.length === 0 ? held : []) {
        m.state = State.Left;
        m.rest.begin();
      }
      this.#drop((m) => m.name === name && addresses.length > 0 && !addresses.includes(m.address ?? ""));
    }, olderThanMs);
  }

  /** Probes twice, since the first may have had to connect. */
  #measure(m: Member<T>): void {
    if (m.trips[0]! < Infinity && m.state === State.Live) m.trips = [Infinity, m.trips[0]!];
    void this.#ask(m, 2);
  }

  async #ask(m: Member<T>, times: number): Promise<void> {
    if (m.name && !m.address) return this.#lookUp(m);
    if (m.probe.running || this.#members.length === 1 || this.#closed) return;
    const { leaves } = m;
    const began = performance.now();
    Object.assign(m.probe, { began, running: true });
    const late = setTimeout(() => {
      if ((m.owedSince ?? began) <= began) m.state = State.Quiet;
      this.#rank();
    }, PROBE_WAIT_MS + SLOWER * m.trip).unref();
    const found = await this.rules.probe(m.endpoint).catch(() => Fitness.NoAnswer);
    clearTimeout(late);
    const tookMs = performance.now() - began;
    m.probe = { began, running: false, askedAt: began, tookMs, found };
    if (found === Fitness.Fit) {
      m.trips[0] = Math.min(m.trips[0]!, tookMs);
      m.heard();
      if (m.leaves === leaves) m.state = State.Live;
      if (this.#waiters) setTimeout(() => this.#decide(), NEAR_SLACK_MS);
      if (times > 1) void this.#ask(m, times - 1);
    } else {
      m.state = tookMs >= this.rules.timeoutMs ? State.Quiet : State.Left;
      m.rest.begin();
    }
    this.#rank();
  }

  #lookAfter(ms: number): void {
    this.#watching = true;
    setTimeout(() => this.#look(), ms).unref();
  }

  /** Runs for as long as any member owes an answer. */
  #look(): void {
    const now = performance.now();
    let next = Infinity;
    for (const m of [...this.#members]) {
      if (m.open.size === 0 && now - (m.owedSince ?? now) > this.rules.timeoutMs) m.owedSince = undefined;
      if (m.owedSince === undefined || this.#closed) continue;
      next = Math.min(next, ASK_AFTER_MS - (now - m.owedSince));
      if (this.#question(now, m, m.owedSince)) this.#giveUp(now, m, m.owedSince);
    }
    this.#watching = false;
    if (next < Infinity) this.#lookAfter(Math.max(next, STEP_MS));
  }

  /** Sends the probes that are due, and returns whether they show the member to be silent. */
  #question(now: number, m: Member<T>, owedSince: number): boolean {
    const suspected = owedSince + ASK_AFTER_MS;
    const askFrom = (from: number, m: Member<T>) => {
      if (now >= from && (m.probe.began < suspected || now - m.probe.began >= SILENCE_MS)) void this.#ask(m, 1);
    };
    askFrom(suspected, m);
    if (now < suspected + PROBE_WAIT_MS) return false;
    this.#lookUp(m, ASK_AFTER_MS);
    const own = m.probe.askedAt >= suspected ? m.probe.found : Fitness.NoAnswer;
    const others = this.#ranked.filter((other) => other !== m);
    const witnesses = others.filter(({ probe }) => probe.askedAt >= suspected && probe.found > own);
    const limit = this.#nearLimit();
    for (const other of others) {
      if (other.trip <= limit) askFrom(suspected, other);
      else if (witnesses.length === 0) askFrom(suspected + PROBE_WAIT_MS + STEP_MS, other);
    }
    const allowedMs = SILENCE_MS * (owedSince < this.#verdictAt ? 1 : 2 ** Math.max(this.#verdicts - 1, 0));
    return now - owedSince >= allowedMs && witnesses.some(({ probe }) => now - suspected >= SLOWER * probe.tookMs);
  }

  #giveUp(now: number, m: Member<T>, owedSince: number): void {
    if (owedSince >= this.#verdictAt) {
      this.#verdicts = Math.min(this.#verdicts + 1, MOST_DOUBLINGS);
      this.#verdictAt = now;
    }
    const why = new Error(`${m.endpoint.url} is silent, and another endpoint answers`);
    for (const request of m.open) request.abort(why);
    m.owedSince = undefined;
    for (const other of this.#members) if (other.probe.running) other.state = State.Quiet;
    this.#leave(m, State.Quiet, why);
  }
}
