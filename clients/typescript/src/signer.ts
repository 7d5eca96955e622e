// Signs a call's entries on Node's thread pool, a few requests before they leave.

import type { Outgoing, Sender } from "./flight.js";
import { MAX_REQUEST_WRITES, sum, wireSize, within } from "./sizes.js";

/** Fewer are signed sooner than the pool can answer. */
const LEAST_WRITES = 8;
const REQUESTS_AHEAD = 4;
/** The program's files and DNS lookups share the pool, so all calls together give it only some milliseconds of work. */
const MAX_POOL_WRITES = 1024;
const MAX_POOL_BYTES = 4 << 20;
/** After this, the pool is taken to be busy with other work. */
const PATIENCE_MS = 50;

const pool = { writes: 0, bytes: 0 };

/** It only saves time: whatever it leaves unsigned is signed on the main thread as it is sent. */
export class Signer {
  readonly #groups: { writes: number; signed: Promise<void> | undefined }[] = [];
  #begun = 0;
  #reached = 0;

  constructor(
    private readonly sender: Sender,
    private readonly outgoing: Outgoing[],
  ) {}

  /** Waits for the signatures of the first so many entries. */
  async reach(count: number): Promise<void> {
    if (this.outgoing.length < LEAST_WRITES) return;
    while (this.#reached < Math.min(count, this.outgoing.length)) {
      while (this.#groups.length < REQUESTS_AHEAD && this.#begun < this.outgoing.length) this.#begin();
      const { writes, signed } = this.#groups.shift()!;
      this.#reached += writes;
      await signed;
    }
  }

  #begin(): void {
    const next = this.outgoing.slice(this.#begun, this.#begun + MAX_REQUEST_WRITES);
    const sizes = within(next.map(({ entry }) => wireSize(entry.payload)), this.sender.cluster.requestLimit.bytes);
    const room = !this.sender.bundler.active && pool.writes < MAX_POOL_WRITES && pool.bytes < MAX_POOL_BYTES;
    this.#groups.push({ writes: sizes.length, signed: room ? this.#sign(next.slice(0, sizes.length), sum(sizes)) : undefined });
    this.#begun += sizes.length;
  }

  #sign(group: Outgoing[], bytes: number): Promise<void> {
    const { key, cluster } = this.sender;
    pool.writes += group.length;
    pool.bytes += bytes;
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, PATIENCE_MS);
      let left = group.length;
      for (const outgoing of group) {
        key.signInPool(cluster.logId, outgoing.entry, (signature) => {
          outgoing.signature = signature?.toString("base64");
          if (--left > 0) return;
          pool.writes -= group.length;
          pool.bytes -= bytes;
          clearTimeout(timer);
          resolve();
        });
      }
    });
  }
}
