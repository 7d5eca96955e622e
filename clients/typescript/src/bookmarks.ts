import type { Reading } from "./cluster.js";
import { EpochError } from "./errors.js";
import type { FilterParameters } from "./filter.js";

/** How many bookmarks a client keeps. */
const MAX_BOOKMARKS = 1024;

export type Leave = (next: number, error?: unknown) => void;

/**
 * Where readers that name no epoch have stopped, and in which epoch. A bookmark serves
 * one read, since another reader may have stored the same position before a recovery.
 */
export class Bookmarks {
  readonly #marks: { place: string; epoch: number }[] = []; // oldest first

  /**
   * Gives a reader that names no epoch that of the latest bookmark at its start, so that another's acceptEpoch
   * does not speak for it. Once the client has been given an epoch, as named says, a bookmark can only lower the reader's.
   * The reader calls what this returns when it stops, with where it would go on, or zero if it has read nothing.
   */
  take(reading: Reading, from: number, filter: FilterParameters, named: boolean): Leave {
    if (reading.caller !== "reader") return () => {};
    const placeAt = (next: number) => JSON.stringify([next, filter]);
    const start = placeAt(from);
    const at = this.#marks.findLastIndex(({ place }) => place === start);
    const [taken] = at < 0 ? [] : this.#marks.splice(at, 1);
    if (taken && (!named || taken.epoch < reading.since)) reading.since = taken.epoch;
    return (next, error) => {
      if (error instanceof EpochError) return; // the reader has been told
      const mark = next ? { place: placeAt(next), epoch: reading.epoch } : taken;
      if (mark && this.#marks.push(mark) > MAX_BOOKMARKS) this.#marks.shift();
    };
  }
}
