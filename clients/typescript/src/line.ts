/** A second of a line of 2 Mbit/s, which holds a burst of ordinary writes. */
const FIRST_BYTES = 256 << 10;
const LEAST_BYTES = 16 << 10;
/** So few bytes that their answer mostly shows the time which the cluster takes. */
const LIGHT_LOAD = 64 << 10;
/** How long bytes should wait for the line. */
const QUEUE_MS = 1000;
/** How many requests share the limit, so that the line never waits for an answer. */
const REQUESTS = 4;
/** About how long a leader holds an ordered request for the one before it. */
const OVERTAKING_MS = 200;
/** A load of under one part in so many of the limit is not what made an answer late. */
const SLIGHT_LOAD = 8;
/** So many requests outlast the small ones with which a gateway starts again after a failure. */
const CROWDED_FOR = 8;

/**
 * Limits the bytes in flight to what the way to the cluster carries in about a second.
 * Past that, requests only slow each other down until they all time out.
 */
export class Line {
  #limit = FIRST_BYTES;
  #inFlight = 0;
  /** How long an answer takes under a light load. */
  #usualMs = 0;
  /** Stands in for that where every request is a heavy load. */
  #quickestMs = 0;
  /** Counts down from the latest request that waited so long that another could have overtaken it. */
  #crowded = 0;

  constructor(private readonly timeoutMs: number) {}

  /** The most that a request of several writes should hold. */
  requestBytes(ordered: boolean): number {
    return ordered && this.#crowded > 0 ? this.#limit : this.#limit / REQUESTS;
  }

  /** Whether a request may be sent now. On a crowded line, ordered ones go one at a time. */
  fits(bytes: number, ordered: boolean): boolean {
    return this.#inFlight === 0 || (this.#inFlight + bytes <= this.#limit && !(ordered && this.#crowded > 0));
  }

  /** Counts a request as in flight. The caller owes one land, to which it gives the load that this returns. */
  send(bytes: number): number {
    return (this.#inFlight += bytes);
  }

  /** Ends the flight of a request, which has been answered or has failed after so long. */
  land(bytes: number, load: number, tookMs: number, answered: boolean): void {
    this.#inFlight -= bytes;
    if (answered && (load <= LIGHT_LOAD || tookMs < this.#usualMs)) this.#usualMs = tookMs;
    if (answered) this.#quickestMs = Math.min(this.#quickestMs || tookMs, tookMs);
    const crowded = tookMs > (this.#usualMs || this.#quickestMs) + OVERTAKING_MS && load > this.#limit / SLIGHT_LOAD;
    this.#crowded = crowded ? CROWDED_FOR : Math.max(this.#crowded - 1, 0);
    const allowedMs = Math.min(this.#usualMs + QUEUE_MS, this.timeoutMs / 2);
    const carried = (load * allowedMs) / tookMs;
    // A shaped line lets its first bytes through at once, so the limit at most doubles in a round trip.
    if (tookMs > allowedMs) this.#limit = Math.max(Math.min(this.#limit, carried), LEAST_BYTES);
    else if (answered && carried > this.#limit) this.#limit = Math.min(carried, this.#limit + bytes);
  }
}
