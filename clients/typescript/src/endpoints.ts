import type { Endpoint } from "./endpoint.js";
import { permanent, StrangerError, UnreachableError, WrongLogError } from "./errors.js";
import { Nearest, type Rules } from "./nearest.js";
import { pauseAfterRound } from "./wait.js";

/**
 * How often an endpoint must answer for another log before that is believed of
 * it. It may be a proxy with one stranger behind it.
 */
export const STRANGER_ROUNDS = 5;

/** Gives requests to the nearest endpoint that works. */
export class Endpoints extends Nearest<Endpoint> {
  readonly timeoutMs: number;

  constructor(endpoints: Endpoint[], rules: Rules<Endpoint>) {
    super(endpoints, rules);
    this.timeoutMs = rules.timeoutMs;
  }

  /**
   * Repeats a request that is safe to repeat until an endpoint settles it. Every
   * endpoint gets a chance. After that it goes on only until the timeout, and
   * only while some endpoint can be reached.
   */
  async ask<R>(caller: AbortSignal | undefined, request: (endpoint: Endpoint, signal: AbortSignal) => Promise<R>): Promise<R> {
    const deadline = performance.now() + this.timeoutMs;
    let onlyStrangers = 0; // rounds in a row
    await this.ready(caller);
    for (let round = 1; ; round++) {
      let [turns, strangers] = [0, 0];
      let answer: unknown, last: unknown;
      for (const turn of this.round()) {
        const { signal, end } = turn.begin(caller);
        try {
          return await request(turn.endpoint, signal).finally(() => end(!signal.aborted));
        } catch (error) {
          if (permanent(error)) throw error;
          caller?.throwIfAborted();
          turn.leave(error);
          turns++;
          if (error instanceof StrangerError) strangers++;
          if (error instanceof StrangerError || strangers === 0) last = error;
          if (signal.aborted || !(error instanceof UnreachableError)) answer = error;
        }
      }
      onlyStrangers = !answer && strangers === Math.max(turns, 1) ? onlyStrangers + 1 : 0;
      if (last instanceof StrangerError && onlyStrangers === STRANGER_ROUNDS) throw new WrongLogError(last);
      if (!answer && onlyStrangers === 0 && (strangers === 0 || round >= STRANGER_ROUNDS)) throw last;
      if (answer && performance.now() >= deadline) throw answer;
      await pauseAfterRound(caller);
    }
  }
}
