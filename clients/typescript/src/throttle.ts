import { Ahead } from "./ahead.js";
import type { Outcome, Result } from "./api.js";
import { Line } from "./line.js";
import { holdsOnlyItself, Pacer } from "./pacer.js";
import { sum, within } from "./sizes.js";
import { onAbort } from "./wait.js";

/**
 * How long no write must have been held back before the gateway counts as having
 * nothing waiting. The client cannot see the caller's outbox, and a caller that
 * sends one write after another has none waiting in between.
 */
const IDLE_AFTER_MS = 250;

/** How often a call that is held back sees whether a check-in is due. */
const MEASURE_EVERY_MS = 100;

/** How many writes of batches go at once before any is answered. */
const BURST = 256;

/** A gateway's attempts, counted by their outcome. */
export interface Stats extends Record<Outcome, number> {
  /** The cluster's latest limit in writes a second, or zero for none. */
  pace: number;
  /** The latest refused or unknown result. */
  lastSetback: Result | undefined;
}

/** Leave to send one request. */
export interface Permit {
  writes: number;
  bytes: number;
  load: number;
  /** The writes that were under way as it left. */
  inFlight: number;
}

interface Waiter {
  waiting: number[];
  ordered: boolean;
  urgency: number;
  grant(permit: Permit): void;
}

/** Shares one Pacer among the calls that write for a gateway. */
export class Throttle {
  readonly #pacer = new Pacer();
  readonly #waiters = new Set<Waiter>(); // in order of arrival
  readonly #urgent: Waiter[] = []; // those of them that go first, with the most urgent last
  readonly #counts = { committed: 0, refused: 0, unknown: 0, invalid: 0 };
  #lastSetback: Result | undefined;
  #heldUntil = 0;
  readonly #ahead = new Ahead();
  #timer: NodeJS.Timeout | undefined;
  readonly #line: Line;
  readonly #onHeld: () => void;

  /** onHeld hears often while the cluster's pace holds a call back. With no pace, it is a fault that does. */
  constructor(timeoutMs: number, onHeld: () => void) {
    this.#onHeld = onHeld;
    this.#line = new Line(timeoutMs);
  }

  stats(): Stats {
    return { ...this.#counts, pace: this.#pacer.pace, lastSetback: this.#lastSetback };
  }

  get inFlight(): number {
    return this.#pacer.inFlight;
  }

  /** How long it is until the next write may go. */
  delayMs(): number {
    return Math.max(this.#pacer.next() - performance.now(), 0);
  }

  /**
   * Takes the sizes of the waiting writes, and lets as many through as may go now. It never goes ahead of a
   * call that waits. A patient caller is one that will wait for the rest.
   */
  try(waiting: number[], patient = false, ordered = false): Permit | undefined {
    if (this.#waiters.size > 0) return undefined;
    const now = performance.now();
    if (now > this.#heldUntil + IDLE_AFTER_MS) this.#pacer.idle(now);
    if (patient && waiting.length > 1 && this.#pacer.inFlight + waiting.length > BURST) this.#pacer.ramp(BURST);
    return this.#take(patient ? this.#forLine(waiting, ordered) : waiting);
  }

  /** As try, but lets at least one through. Calls take turns, the more urgent first. */
  wait(waiting: number[], signal: AbortSignal | undefined, ordered = false, urgency = 0): Promise<Permit> {
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      const permit = this.try(waiting, true, ordered);
      if (permit) return resolve(permit);

      const forget = onAbort(signal, () => {
        this.#leave(waiter);
        if (this.#waiters.size === 0) clearTimeout(this.#timer);
        reject(signal?.reason);
      });
      const waiter: Waiter = {
        waiting,
        ordered,
        urgency,
        grant(granted) {
          forget();
          resolve(granted);
        },
      };
      this.#waiters.add(waiter);
      if (urgency > 0) this.#urgent.splice(this.#urgent.findLastIndex((other) => other.urgency < urgency) + 1, 0, waiter);
      if (this.#waiters.size === 1) this.#serve();
    });
  }

  /** Takes one result for each write of a request, or none for those whose caller gave up. */
  answer(results: (Result | undefined)[]): void {
    const now = performance.now();
    for (const result of results) {
      const alone = result !== undefined && holdsOnlyItself(result);
      if (alone) this.#pacer.skip();
      else this.#pacer.answer(now, result, Math.random());
      if (result && this.#count(result) && !alone) this.#heldUntil = this.#pacer.next();
    }
    this.#serve();
  }

  /** Counts toward the pace the further legs of the entries that have just been let through. */
  charge(legs: number): void {
    this.#pacer.charge(legs);
  }

  /** Takes an ordered request's first failure. */
  breakSequence({ inFlight }: Permit, result: Result): void {
    this.#pacer.break(performance.now(), result, inFlight, Math.random());
    if (result.reason === "over_share" || result.reason === "over_capacity") this.#ahead.refused(this.#pacer.pace, inFlight);
    if (this.#count(result)) this.#heldUntil = Math.max(performance.now(), this.#pacer.next());
  }

  /** Returns whether the result is a setback. */
  #count(result: Result): boolean {
    if (result.reason === "unbundle" || result.reason === "late") return false; // which say nothing of the cluster's load
    this.#counts[result.outcome]++;
    const setback = result.outcome === "refused" || result.outcome === "unknown";
    if (setback) this.#lastSetback = result;
    return setback;
  }

  /** Ends the flight of writes whose results say nothing of the cluster. */
  skip(writes: number): void {
    for (let i = 0; i < writes; i++) this.#pacer.skip();
    this.#serve();
  }

  /** Frees a request's part of the line. */
  land({ bytes, load }: Permit, tookMs: number, answered: boolean): void {
    this.#line.land(bytes, load, tookMs, answered);
    setImmediate(() => this.#serve()); // after the answer, which may ask for a pause
  }

  /** Takes a request whose first write has committed after so long. */
  committed({ writes, inFlight }: Permit, tookMs: number): void {
    this.#ahead.committed(this.#pacer.pace, writes, inFlight, tookMs / 1000);
  }

  /** The writes that may join those in flight. */
  #forLine(waiting: number[], ordered: boolean): number[] {
    if (ordered && this.#pacer.paced && this.#ahead.full(this.#pacer.pace, this.#pacer.inFlight)) return [];
    const fitting = within(waiting, this.#line.requestBytes(ordered));
    return this.#line.fits(sum(fitting), ordered) ? fitting : [];
  }

  #take(waiting: number[]): Permit | undefined {
    const now = performance.now();
    const writes = this.#pacer.take(now, waiting.length, Math.random());
    if (writes < waiting.length) this.#heldUntil = Math.max(now, this.#pacer.next());
    if (writes === 0 && waiting.length > 0 && this.#pacer.pace > 0) this.#onHeld();
    const bytes = sum(waiting.slice(0, writes));
    return writes > 0 ? { writes, bytes, load: this.#line.send(bytes), inFlight: this.#pacer.inFlight } : undefined;
  }

  #leave(waiter: Waiter): void {
    this.#waiters.delete(waiter);
    if (waiter === this.#urgent.at(-1)) this.#urgent.pop();
    else if (waiter.urgency > 0) this.#urgent.splice(this.#urgent.indexOf(waiter), 1);
  }

  *#inTurn(): Iterable<Waiter> {
    while (this.#urgent.length > 0) yield this.#urgent.at(-1)!;
    yield* this.#waiters;
  }

  /** Grants what is due, and sets the timer for the rest. */
  #serve(): void {
    clearTimeout(this.#timer);
    for (const waiter of this.#inTurn()) {
      this.#heldUntil = Math.max(this.#heldUntil, performance.now());
      const fitting = this.#forLine(waiter.waiting, waiter.ordered);
      if (fitting.length === 0) return; // only a landing makes room
      const permit = this.#take(fitting);
      if (!permit) {
        this.#timer = setTimeout(() => this.#serve(), Math.min(Math.ceil(this.delayMs()), MEASURE_EVERY_MS));
        return;
      }
      this.#leave(waiter);
      waiter.grant(permit);
    }
  }
}
