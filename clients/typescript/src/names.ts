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
    void this.#lookUp().catch(() => []).then((found) => {
      if (found.length > 0) this.#addresses = [...new Set(found)];
      this.busy = false;
      this.#endedAt = performance.now();
      done(this.#addresses);
    });
  }

  /** Asks again for a family that has vanished, since a resolver hides the failure of one question if the other is answered. */
  async #lookUp(): Promise<string[]> {
    const ask = async (family: number) => (await dns.lookup(this.host, { all: true, family })).map(({ address }) => address);
    const found = await ask(0);
    for (const family of [4, 6]) {
      const old = this.#addresses.filter((address) => isIP(address) === family);
      if (old.length === 0 || found.some((address) => isIP(address) === family)) continue;
      found.push(...(await ask(family).catch(({ code }: NodeJS.ErrnoException) => (code === "ENOTFOUND" ? [] : old))));
    }
    return found;
  }
}
