// A request stays under the 1 MiB that proxies commonly allow, and is small beside
// a validator's credit, which a larger one would overrun in a lump.
export const MAX_REQUEST_WRITES = 64;
const MAX_REQUEST_BYTES = 1_000_000;
/** The most JSON around one payload. */
const ENVELOPE_BYTES = 300;
/** How long a proxy's limit is believed without being met again. */
const PROXY_LIMIT_LASTS_MS = 60_000;

export const wireSize = (payload: Buffer): number => 4 * Math.ceil(payload.length / 3) + ENVELOPE_BYTES;

/** The size of the largest request that the proxies on the way should take. */
export class RequestLimit {
  #bytes = 0;
  #until = 0;

  get bytes(): number {
    return performance.now() < this.#until ? this.#bytes : MAX_REQUEST_BYTES;
  }

  /** Takes the size of a request of several writes that a proxy found too large. */
  turnedDown(size: number): void {
    this.#bytes = Math.min(this.bytes, size / 2);
    this.#until = performance.now() + PROXY_LIMIT_LASTS_MS;
  }
}

export const sum = (sizes: number[]): number => sizes.reduce((total, size) => total + size, 0);

/** The first sizes that fit in so many bytes, which are at least one. */
export function within(sizes: number[], bytes: number): number[] {
  const overflow = sizes.findIndex((size) => (bytes -= size) < 0);
  return overflow < 0 ? sizes : sizes.slice(0, Math.max(overflow, 1));
}
