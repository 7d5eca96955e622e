// It follows the Go package client/pace, which explains the figures.

const MOST_AHEAD = 1.25;
const COMMIT_MEMORY = 8;
const MOST_LATE_S = 0.06;
const FITS_KEPT = 0.8;
const FITS_GROWTH = 0.005;
const FITS_PULL = 0.1;

/**
 * Limits the writes that an ordered call has in flight while it keeps a pace. A refusal wastes all that it
 * has sent behind that write, and idles it for a round trip. So it stops by itself when commits are late.
 */
export class Ahead {
  #commitS = 0;
  /** How many the cluster is taken to have room for, since it refused more. */
  #fits = Infinity;

  full(pace: number, inFlight: number): boolean {
    const most = Math.min(MOST_AHEAD * pace * this.#commitS, this.#fits);
    return most > 0 && inFlight > most + 1;
  }

  committed(pace: number, writes: number, wereInFlight: number, tookS: number): void {
    this.#fits += writes * (FITS_GROWTH + FITS_PULL * Math.max((pace * this.#commitS) / this.#fits - MOST_AHEAD, 0));
    this.#commitS ||= tookS;
    this.#commitS += (Math.min(tookS - this.#commitS, MOST_LATE_S) * writes) / (COMMIT_MEMORY * wereInFlight);
  }

  /** Ignores a request that left with little in flight, since others have then taken the room. */
  refused(pace: number, wereInFlight: number): void {
    const usual = pace * this.#commitS;
    if (usual > 0 && wereInFlight > usual / 2) this.#fits = FITS_KEPT * wereInFlight;
  }
}
