import type { Result } from "./api.js";
import { bundledBytes, MAX_BUNDLE_BYTES } from "./bundle.js";
import type { Outgoing } from "./flight.js";

/** Bounds the writes that go singly after one bundle has failed. */
const MOST_SINGLY = 1 << 16;

const UNBUNDLE: Result = Object.freeze({ outcome: "refused", reason: "unbundle" });

/**
 * Decides which of a request's writes share a signature. The pace has already limited
 * the request, so a gateway with a small share makes no bundle that it could not afford.
 */
export class Bundler {
  #allowed = false; // as the last commit has said
  // This counts down the writes that go singly, from the penalty. Each failed bundle wastes all that an ordered
  // sender has behind it, so that grows while they fail, as they do where two senders hold the same transfers.
  #singly = 0;
  #penalty = 0;

  /** Whether the next request will have bundles. */
  get active(): boolean {
    return this.#allowed && this.#singly === 0;
  }

  /**
   * Splits a request into the runs that share a signature. An entry with legs is a run of its own, so that no other can
   * make it fail. Voids are not mixed with payments, since a reader that is shown no voids could not check such a bundle.
   * A signed sequence does not wait to hear that bundles are allowed.
   */
  plan(group: Outgoing[], signedOrder = false): Outgoing[][] {
    const active = signedOrder ? this.#singly === 0 : this.active;
    this.#singly = Math.max(this.#singly - group.length, 0);
    const runs: Outgoing[][] = [];
    let room = 0;
    for (const outgoing of group) {
      const { payload, legs } = outgoing.entry;
      const bytes = active && !outgoing.single && legs.length === 0 ? bundledBytes(payload) : MAX_BUNDLE_BYTES + 1;
      if (bytes > room || outgoing.entry.void !== runs.at(-1)![0]!.entry.void) {
        runs.push([]);
        room = MAX_BUNDLE_BYTES;
      }
      runs.at(-1)!.push(outgoing);
      room -= bytes;
    }
    return runs;
  }

  /**
   * Learns from a request's results. It makes "unbundle" of those that may blame a write for
   * the bundle that plan has put it in, as an edge does that knows of none.
   */
  hear(planned: Outgoing[][], results: Result[]): void {
    const commit = results.find(({ outcome }) => outcome === "committed");
    if (commit) this.#allowed = commit.bundles === true;
    let end = 0;
    for (const { length } of planned) {
      const start = end;
      end += length;
      if (length === 1) continue;
      let failed = false;
      for (let i = start; i < end; i++) {
        const { outcome, reason } = results[i]!;
        if (outcome === "invalid" && reason !== "conflict" && reason !== "too_old") results[i] = UNBUNDLE;
        failed ||= results[i]!.reason === "unbundle";
      }
      if (failed) this.#singly = this.#penalty = Math.min(Math.max(4 * this.#penalty, length), MOST_SINGLY);
      else if (results[start]!.outcome === "committed") this.#penalty -= Math.ceil(this.#penalty / 8);
    }
  }
}
