import { randomUUID } from "node:crypto";
import { parseUuid, type Result } from "./api.js";

const MAX_SEQUENCE = 0xfff;
let lastMs = 0;
let sequence = 0;

/**
 * Returns a UUIDv7 above every other that this process has made, even if the
 * clock steps back. Rising IDs are the cheapest for the cluster to check.
 */
export function newId(): string {
  const now = Date.now();
  if (now > lastMs || ++sequence > MAX_SEQUENCE) {
    lastMs = Math.max(now, lastMs + 1);
    sequence = 0;
  }
  const time = lastMs.toString(16).padStart(12, "0");
  // A UUIDv4 ends as a UUIDv7 does: the variant, and 62 random bits.
  return `${time.slice(0, 8)}-${time.slice(8)}-7${sequence.toString(16).padStart(3, "0")}${randomUUID().slice(18)}`;
}

/** One write, and what is known of it after all its attempts. Retry with the same Entry. */
export class Entry {
  readonly id: string;
  /** Leave its bytes alone until the entry is committed. */
  readonly payload: Buffer;
  #inDoubt: boolean;
  #result: Result = { outcome: "refused", reason: "paused" };

  /**
   * A gateway that must survive its own crash chooses the ID first and stores it
   * with the payload. It sets inDoubt on what an earlier run may have sent.
   * A string payload is sent as UTF-8.
   */
  constructor(payload: Uint8Array | string, options: { id?: string; inDoubt?: boolean } = {}) {
    this.id = options.id === undefined ? newId() : parseUuid(options.id);
    this.payload =
      typeof payload === "string"
        ? Buffer.from(payload)
        : Buffer.from(payload.buffer, payload.byteOffset, payload.byteLength);
    this.#inDoubt = options.inDoubt ?? false;
    this.record(this.#result);
  }

  /**
   * The last attempt's result, with one change: once the entry is in doubt, a
   * refusal reads "unknown". So "refused" means that nothing has committed or ever will.
   */
  get result(): Readonly<Result> {
    return this.#result;
  }

  /** True from an attempt with an unknown outcome until a commit. */
  get inDoubt(): boolean {
    return this.#inDoubt;
  }

  /** Whether the entry is in the log, at result.position. */
  get committed(): boolean {
    return this.#result.outcome === "committed";
  }

  /** @internal Whether another attempt would be pointless. */
  get settled(): boolean {
    return this.committed || this.#result.outcome === "invalid";
  }

  /** @internal */
  record(result: Result): void {
    if (this.committed) return; // by another call that was given the same entry
    if (result.outcome === "committed") this.#inDoubt = false;
    if (result.outcome === "unknown") this.#inDoubt = true;
    this.#result = this.#inDoubt && result.outcome === "refused" ? { ...result, outcome: "unknown" } : result;
  }
}
