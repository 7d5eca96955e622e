import { randomInt } from "node:crypto";
import { permanent, StrangerError, UnreachableError, WrongLogError } from "./errors.js";
import { pauseAfterRound } from "./wait.js";

/**
 * How often an endpoint must answer for another log before that is believed of
 * it. It may be a proxy with one stranger behind it.
 */
export const STRANGER_ROUNDS = 5;

/** Each client shuffles its endpoints, so that those who leave a validator spread over the rest. */
export function shuffled<T>(items: T[]): T[] {
  const result: T[] = [];
  for (const item of items) result.splice(randomInt(result.length + 1), 0, item);
  return result;
}

/** A list of endpoints, of which one is in use. */
export class Ring<T> {
  #turn = 0;
  /** When the first request began that callers have given up since the endpoint in use last answered. */
  #silentSince: number | undefined;

  constructor(
    readonly endpoints: T[],
    readonly timeoutMs: number,
    readonly onFailure: (error: unknown) => void,
  ) {}

  /** Returns a ring that starts at each endpoint, and fails over by itself. */
  fanOut(): Ring<T>[] {
    return this.endpoints.map((_, i) => {
      const ring = new Ring(this.endpoints, this.timeoutMs, this.onFailure);
      ring.#turn = i;
      return ring;
    });
  }

  /** Every endpoint once, from the one in use, each with its turn. */
  round(): { endpoint: T; turn: number }[] {
    const first = this.#turn % this.endpoints.length;
    return [...this.endpoints.slice(first), ...this.endpoints.slice(0, first)].map((endpoint, i) => ({
      endpoint,
      turn: this.#turn + i,
    }));
  }

  /** Moves on from the endpoint of a turn, once however many requests failed on it. */
  leave(turn: number, why: unknown): void {
    if (turn !== this.#turn) return;
    this.#turn++;
    this.#silentSince = undefined;
    if (why !== undefined) this.onFailure(why);
  }

  /**
   * Takes a request that its caller has given up, and leaves an endpoint that has now answered nothing for the
   * timeout. Callers with shorter deadlines would otherwise never do so. With no reason, onFailure is not told.
   */
  gaveUp(turn: number, began: number, why: unknown): void {
    if (turn !== this.#turn) return;
    this.#silentSince ??= began;
    if (performance.now() - this.#silentSince >= this.timeoutMs) this.leave(turn, why);
  }

  /** Takes a request that the endpoint has answered. */
  heard(turn: number): void {
    if (turn === this.#turn) this.#silentSince = undefined;
  }

  /**
   * Repeats a request that is safe to repeat until an endpoint settles it. Every
   * endpoint gets a chance. After that it goes on only until the timeout, and
   * only while some endpoint can be reached.
   */
  async ask<R>(signal: AbortSignal | undefined, request: (endpoint: T) => Promise<R>): Promise<R> {
    const deadline = performance.now() + this.timeoutMs;
    let onlyStrangers = 0; // rounds in a row
    for (let round = 1; ; round++) {
      const failures: unknown[] = [];
      for (const { endpoint, turn } of this.round()) {
        const began = performance.now();
        try {
          const answer = await request(endpoint);
          this.heard(turn);
          return answer;
        } catch (error) {
          if (signal?.aborted) this.gaveUp(turn, began, error);
          else this.heard(turn);
          if (permanent(error)) throw error;
          signal?.throwIfAborted();
          this.leave(turn, error);
          failures.push(error);
        }
      }
      const answer = failures.findLast((error) => !(error instanceof UnreachableError));
      const last = failures.at(-1);
      const strangers = failures.filter((error) => error instanceof StrangerError).length;
      onlyStrangers = strangers === failures.length ? onlyStrangers + 1 : 0;
      if (last instanceof StrangerError && onlyStrangers === STRANGER_ROUNDS) throw new WrongLogError(last);
      if (!answer && onlyStrangers === 0 && (strangers === 0 || round >= STRANGER_ROUNDS)) throw last;
      if (answer && performance.now() >= deadline) throw answer;
      await pauseAfterRound(signal);
    }
  }
}
