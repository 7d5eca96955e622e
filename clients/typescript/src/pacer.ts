// Decides when a gateway may send, from the answers that it gets. It follows
// the Go package client/pace rule for rule.
//
// A gateway sends freely until a write fails. Then all of it pauses, sends one
// write, and works through what is waiting at the pace that the cluster names.
// Where the cluster names none, it ramps up from what last got through.

import type { Result } from "./api.js";

/** How much of its pace a gateway with a backlog sends at once. A request costs as much as dozens of writes. */
const QUANTUM_MS = 8;
/** How much of a late timer's delay the next gaps make up for. */
const LATENESS_MS = 5;
/** How long unanswered writes can hold up a ramp. */
const PATIENCE_MS = 1000;

// A failure without a hint pauses for up to this, and twice as long each time in a row.
const FIRST_BACKOFF_MS = 50;
const MAX_DOUBLINGS = 4;
// If a probe fails slowly, its own time is doubled instead, up to this. Each timeout
// costs a validator a new connection, so quick retries would keep it swamped.
const LONGEST_BACKOFF_MS = 4000;

// The window doubles with each round trip at first, and then grows gently.
const STEEP_UNTIL = 64;
const GENTLE_GROWTH = 1 / 16;
const KEPT_ON_SETBACK = 0.75;
/** A gateway that has met no failure yet grows its window by this instead, so that a far one is soon at full speed. */
const FIRST_GROWTH = 0.5;

// Hints are held to these, so that a wrong one cannot stop a gateway for long.
const LONGEST_PAUSE_MS = 60_000;
const SLOWEST_PACE = 0.1;
// A pace is for writes as large as the one that was answered, which may be far larger than the rest of
// a group. So it counts in full for one write, and the others together take at most this.
const LONGEST_GROUP_MS = 100;

/**
 * How often each write in flight may be turned away by one validator, with nothing
 * committing in between, before the whole cluster is taken to be out.
 */
const DETOURS = 3;

/** These keep the longest wait of one write to some seconds. */
const MAX_DOUBLINGS_ALONE = 6;
const LONGEST_ALONE_MS = 8000;

/**
 * How long a result holds back its own write, if it says nothing of the gateway's others, and
 * otherwise zero. The caller keeps that write aside, and tells the Pacer skip in place of answer.
 */
export function waitAloneMs({ reason, retryAfterMs = 0 }: Result, earlierAttempts = 0): number {
  if (reason !== "lookups_busy" && reason !== "proxy_limit" && reason !== "upgrade_needed") return 0;
  const hint = Math.min(Math.max(retryAfterMs, 1), LONGEST_PAUSE_MS);
  return Math.min(hint * 2 ** Math.min(earlierAttempts, MAX_DOUBLINGS_ALONE), Math.max(hint, LONGEST_ALONE_MS));
}

/** Whether a result is no reason to pause the gateway. */
export const holdsOnlyItself = (result: Result): boolean => result.reason === "unbundle" || result.reason === "late" || waitAloneMs(result) > 0;

type Phase =
  | "free" // nothing has failed since the gateway was last idle
  | "paused" // one write may go at #resume
  | "probing" // that write is out, and nothing has committed since
  | "flowing"; // at the pace, or within the window if there is none

/** Times are milliseconds since any fixed moment. Each `random` is a fresh draw from [0, 1). */
export class Pacer {
  #phase: Phase = "free";
  #resume = 0; // the end of the last pause
  #sent = 0; // when the last group was due
  #gap = 0; // after that group, in writes: a new pace rescales it
  #unbroken = false; // no failure has ended its ramp
  #pace = 0;
  #window = 0; // the most in flight while there is no pace
  #inFlight = 0;
  #strikes = 0;
  #detoursLeft: number | undefined; // counts down until a commit

  /** The cluster's latest pace, in writes a second. Zero is no limit. */
  get pace(): number {
    return this.#pace;
  }

  /** Whether a failure still governs when the gateway sends. */
  get paced(): boolean {
    return this.#phase !== "free";
  }

  /** How many writes were taken and are not yet answered. */
  get inFlight(): number {
    return this.#inFlight;
  }

  /** Returns how many of the waiting writes may be sent now. The caller owes one answer for each. */
  take(now: number, waiting: number, random: number): number {
    const due = this.next();
    if (waiting <= 0 || now < due) return 0;
    let n = 1;
    if (this.#phase === "free") n = waiting;
    else if (this.#phase === "paused") this.#phase = "probing";
    else if (this.#pace > 0) n = Math.min(Math.ceil((this.#pace * QUANTUM_MS) / 1000), waiting);
    else n = Math.min(Math.max(this.#room(), 1), waiting);
    this.#inFlight += n;
    this.#sent = Math.max(due, now - LATENESS_MS);
    this.#gap = n - 0.5 + random; // more jitter would add up to a queue
    return n;
  }

  /** Counts toward the pace some writes that go with those which take has just given, and have no answer of their own. */
  charge(writes: number): void {
    this.#gap += writes;
  }

  /** Ends the flight of a write whose result says nothing of the gateway's others. */
  skip(): void {
    this.#inFlight--;
  }

  /** The time from which take gives something. Every other method can move it either way. */
  next(): number {
    if (this.#phase === "free") return 0;
    if (this.#phase === "paused") return this.#resume;
    if (this.#pace > 0) {
      const others = Math.max(Math.floor(this.#gap - 0.5), 0);
      const eachMs = 1000 / this.#pace;
      return this.#sent + (this.#gap - others) * eachMs + Math.min(others * eachMs, LONGEST_GROUP_MS);
    }
    return this.#room() > 0 ? this.#sent : this.#sent + PATIENCE_MS;
  }

  /** Takes the result of one write in flight, or none if its caller gave up. */
  answer(now: number, result: Result | undefined, random: number): void {
    const detoured = result?.scope === "validator" && this.#detour();
    // The leader has judged the ID of these.
    const judged = result?.outcome === "committed" || result?.reason === "conflict" || result?.reason === "too_old";
    if (result && (judged || result.outcome !== "invalid") && !detoured) {
      const { outcome, pace = 0, retryAfterMs = 0 } = result;
      if (pace > 0) this.#pace = Math.max(pace, SLOWEST_PACE);
      // A pace that no answer renews may be far too high, and puts no limit on writes in flight.
      else if (outcome !== "unknown" || this.#phase === "probing") this.#pace = 0;
      if (judged) this.#advance();
      else this.#pause(now, retryAfterMs, random);
    }
    this.#inFlight--;
  }

  /**
   * As answer, for the failure that ends a sequence of ordered requests. It stands for all the writes that were
   * in flight as its request left, although those before it have been answered since. Those behind it get skip.
   */
  break(now: number, result: Result, wereInFlight: number, random: number): void {
    const behind = this.#inFlight - 1;
    this.#inFlight = Math.max(this.#inFlight, wereInFlight);
    if (holdsOnlyItself(result)) {
      // There is no pause, but all behind it were sent in vain.
      this.#window = Math.max(Math.min(this.#window, this.#inFlight) * KEPT_ON_SETBACK, 1);
      this.#unbroken = false;
    } else this.answer(now, result, random);
    this.#detoursLeft &&= Math.max(this.#detoursLeft - this.#inFlight, 0);
    this.#inFlight = behind;
  }

  /** Says that the gateway has nothing waiting, which ends its pacing. A pause still runs to its end. */
  idle(now: number): void {
    if (now >= this.#resume) this.#phase = "free";
  }

  /** Has a free gateway with a large outbox ramp up from a window of at least n, as it would after a failure. */
  ramp(n: number): void {
    if (this.#phase !== "free") return;
    this.#unbroken = true;
    this.#phase = "flowing";
    this.#window = Math.max(this.#window, n);
    this.#gap = 0;
  }

  #room(): number {
    return this.#phase === "probing" && this.#inFlight > 0 ? 0 : Math.floor(this.#window) - this.#inFlight;
  }

  /** Whether a write that one validator turned away may go again with no pause. */
  #detour(): boolean {
    this.#detoursLeft ??= DETOURS * this.#inFlight;
    if (this.#detoursLeft <= 0) return false;
    this.#detoursLeft--;
    if (this.#phase === "probing") this.#phase = "paused"; // the probe has shown nothing, so another goes
    return true;
  }

  #advance(): void {
    this.#strikes = 0;
    this.#detoursLeft = undefined;
    if (this.#phase === "probing") this.#phase = "flowing";
    // Only a window that is in use grows. Writes answered together leave it one
    // by one, so "in use" has to be generous.
    if (this.#phase !== "flowing" || this.#window > Math.max(8 * this.#inFlight, 2)) return;
    this.#window += this.#window < STEEP_UNTIL ? 1 : this.#unbroken && this.#pace === 0 ? FIRST_GROWTH : GENTLE_GROWTH;
  }

  /** Writes that were in flight together fail together, so only the first counts as a new setback. */
  #pause(now: number, hintMs: number, random: number): void {
    const first = this.#phase !== "paused";
    const probeTook = this.#phase === "probing" ? now - this.#sent : 0;
    if (first) {
      if (this.#phase !== "probing") this.#window = this.#inFlight;
      this.#window = Math.max(this.#window * KEPT_ON_SETBACK, 1);
      this.#phase = "paused";
      this.#unbroken = false;
    }
    let wait = Math.min(hintMs, LONGEST_PAUSE_MS);
    if (wait <= 0 && first) {
      const backoff = Math.min(Math.max(FIRST_BACKOFF_MS, probeTook) * 2 ** this.#strikes, LONGEST_BACKOFF_MS);
      wait = (backoff * (1 + random)) / 2;
      this.#strikes = Math.min(this.#strikes + 1, MAX_DOUBLINGS);
    }
    this.#resume = Math.max(this.#resume, now + wait);
  }
}
