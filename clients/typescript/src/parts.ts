// An answer in parts, of which the first has the results that were known at once.

import { type Result, type ResultJson, toResult } from "./api.js";

interface PartJson {
  runs?: { first: number; count: number; result: ResultJson }[];
  last?: boolean;
  /** The whole answer, if a proxy has dropped the Accept header. */
  results?: ResultJson[];
}

/** Hears a first part. The results that are still to come are undefined. */
export type OnFirstPart = (results: (Result | undefined)[]) => void;

export class Answer {
  readonly #results: (Result | undefined)[];
  #whole = false;

  constructor(
    writes: number,
    private readonly onFirstPart: OnFirstPart,
  ) {
    this.#results = new Array<Result | undefined>(writes).fill(undefined);
  }

  take({ runs, last, results }: PartJson): void {
    for (const { first, count, result } of results?.map((result, first) => ({ first, count: 1, result })) ?? runs ?? []) {
      for (let i = 0; i < count; i++) {
        if (!(first + i in this.#results) || this.#results[first + i]) throw new Error("the answer has more results than writes");
        this.#results[first + i] = toResult(i > 0 && result.outcome === "committed" ? { ...result, position: result.position! + i } : result);
      }
    }
    this.#whole = Boolean(last ?? results);
    if (!this.#whole) this.onFirstPart(this.#results);
  }

  get results(): Result[] {
    if (!this.#whole || this.#results.includes(undefined)) throw new Error("the answer lacks some results");
    return this.#results as Result[];
  }
}
