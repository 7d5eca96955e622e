// Keeps the addresses of a host name, so that a slow or failing name server stops nothing that worked.

import dns from "node:dns/promises";
import { isIP } from "node:net";

/** Spares the name server when connections fail again and again. */
const LEAST_GAP_MS = 500;

export class Name {
  /** Whether a lookup is under way. */
  busy = false;
  #addresses: string[] = [];
  #endedAt = -Infinity;

  private constructor(private readonly host: string) {}

  /** Returns nothing for a URL that needs no lookup. */
  static of(url: string): Name | undefined {
    const { hostname } = new URL(url);
    return hostname.startsWith("[") || isIP(hostname) ? undefined : new Name(hostname);
  }

  /** Begins a lookup, unless one is under way or recent. Then it calls done with the last addresses that were found, if any. */
  refresh(done: (addresses: string[]) => void, olderThanMs = LEAST_GAP_MS): void {
    if (this.busy || performance.now() - this.#endedAt < olderThanMs) return;
    this.busy = true;
    void dns.lookup(this.host, { all: true }).catch(() => []).then((found) => {
      if (found.length > 0) this.#addresses = [...new Set(found.map(({ address }) => address))];
      this.busy = false;
      this.#endedAt = performance.now();
      done(this.#addresses);
    });
  }
}
