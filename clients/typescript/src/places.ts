// A bound on the questions under way, since each takes a connection, and so one of the process's files.

import { ApiError, permanent } from "./errors.js";
import { onAbort } from "./wait.js";

interface Waiter {
  since: number;
  enter(): void;
  fail(error: unknown): void;
}

export class Places {
  #free: number;
  /** In order of arrival. */
  readonly #waiting = new Set<Waiter>();

  constructor(
    count: number,
    readonly patienceMs: number,
  ) {
    this.#free = count;
  }

  /** Runs a call in its turn. One that has waited out its patience shares the next failure to get an answer. */
  async inTurn<R>(signal: AbortSignal | undefined, call: () => Promise<R>): Promise<R> {
    if (this.#free > 0) this.#free--;
    else await this.#wait(signal);
    try {
      return await call();
    } catch (error) {
      const ownPosition = error instanceof ApiError && error.reason === "catching_up"; // says nothing of other calls
      if (!permanent(error) && !ownPosition && !signal?.aborted) this.#failImpatient(error);
      throw error;
    } finally {
      const [next] = this.#waiting;
      if (next) next.enter();
      else this.#free++;
    }
  }

  #wait(signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      const leave = () => {
        this.#waiting.delete(waiter);
        forget();
      };
      const waiter: Waiter = { since: performance.now(), enter: () => (leave(), resolve()), fail: (error) => (leave(), reject(error)) };
      const forget = onAbort(signal, () => waiter.fail(signal?.reason));
      this.#waiting.add(waiter);
    });
  }

  #failImpatient(error: unknown): void {
    for (const waiter of this.#waiting) {
      if (performance.now() - waiter.since < this.patienceMs) return;
      waiter.fail(error);
    }
  }
}
