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

interface EntryOptions {
  id?: string;
  inDoubt?: boolean;
  legs?: readonly (Uint8Array | string)[];
  onRefusal?: (result: Result) => void;
}

const NO_LEGS: readonly Buffer[] = Object.freeze([]);

function bytesOf(payload: Uint8Array | string): Buffer {
  if (ArrayBuffer.isView(payload)) return Buffer.from(payload.buffer, payload.byteOffset, payload.byteLength);
  if (typeof payload !== "string") throw new TypeError("a payload or a leg must be a string or bytes, so encode any other value first, as with JSON.stringify");
  // Buffer.from would quietly replace half of a surrogate pair.
  if (/\p{Surrogate}/u.test(payload)) throw new TypeError("the payload has a lone surrogate, which UTF-8 cannot hold; mend it, or pass its bytes");
  return Buffer.from(payload);
}

/** One write, and what is known of it after all its attempts. Retry with the same Entry. */
export class Entry {
  readonly id: string;
  /** Leave its bytes alone until the entry is committed. */
  readonly payload: Buffer;
  /** Further payloads, which commit together with the first or not at all, at the positions after it. legId gives their IDs. */
  readonly legs: readonly Buffer[];
  readonly #onRefusal: ((result: Result) => void) | undefined;
  #void = false;
  #inDoubt: boolean;
  #epoch = 0;
  /** The calls that have the entry, and may yet commit it. */
  #calls = 0;
  #writer: object | undefined;
  #result: Result = { outcome: "refused", reason: "paused" };

  /**
   * A gateway that must survive its own crash chooses the ID first and stores it
   * with the payload. An entry that comes with its ID starts in doubt, unless
   * inDoubt is false: the caller's promise that no program has sent that ID before.
   * A string payload is sent as UTF-8. onRefusal hears of each attempt of write or tryWrite
   * that is refused, without waiting for the other writes of its request. Legs go in one bundle with the payload, so the gateway
   * must be allowed those, and all must fit in MAX_BUNDLE_BYTES. Every attempt under the ID must have the same.
   */
  constructor(payload: Uint8Array | string, options: EntryOptions = {}) {
    this.#onRefusal = options.onRefusal;
    this.id = options.id === undefined ? newId() : parseUuid(options.id);
    this.payload = bytesOf(payload);
    if (options.legs && !Array.isArray(options.legs)) throw new TypeError("legs must be an array of payloads, even if there is only one");
    this.legs = options.legs?.map(bytesOf) ?? NO_LEGS;
    this.#inDoubt = options.inDoubt ?? options.id !== undefined;
    this.record(this.#result);
  }

  /**
   * Makes a void, which is the only way to give a write up: once it has committed, no payload
   * can under its ID. If one got there first, the void is a "conflict", with the payload's position.
   */
  static void(id: string): Entry {
    const entry = new Entry("", { id: parseUuid(id) });
    entry.#void = true;
    return entry;
  }

  /** Whether this entry is a void. */
  get void(): boolean {
    return this.#void;
  }

  /** Whether the log holds a void under the entry's ID, at result.position, whoever has sent that. */
  get voided(): boolean {
    return this.committed ? this.#void : this.#result.void === true;
  }

  /**
   * The last attempt's result, with one change: while the entry is in doubt, a refusal reads "unknown".
   * Even "refused" speaks only of the attempts that this client saw, and a proxy may have made others.
   */
  get result(): Readonly<Result> {
    return this.#calls > 0 && this.#result.outcome === "refused" ? { ...this.#result, outcome: "unknown" } : this.#result;
  }

  /** True while an attempt, by this program or an earlier one, may have committed unseen, or a call may yet make one. */
  get inDoubt(): boolean {
    return this.#inDoubt || (this.#calls > 0 && !this.settled);
  }

  /** The epoch in which the entry committed, expired, or met its conflict. Store it with the position. */
  get epoch(): number {
    return this.#epoch;
  }

  /** Whether the entry is in the log, at result.position. */
  get committed(): boolean {
    return this.#result.outcome === "committed";
  }

  /** @internal Whether another attempt would be pointless. */
  get settled(): boolean {
    return this.committed || this.#result.outcome === "invalid";
  }

  /** @internal Whether this writer has seen the entry commit in this epoch. */
  committedBy(writer: object, epoch: number): boolean {
    return this.committed && this.#writer === writer && this.#epoch === epoch;
  }

  /** @internal Counts a call that begins or ends. */
  countCall(change: 1 | -1): void {
    this.#calls += change;
  }

  /** @internal Keeps what the listener throws out of the request. */
  refused(result: Result): void {
    if (this.#onRefusal) queueMicrotask(() => this.#onRefusal!(result));
  }

  /** @internal Raises the wait before the next attempt. */
  hint(delayMs: number): void {
    this.#result = { ...this.#result, retryAfterMs: Math.max(this.#result.retryAfterMs ?? 0, delayMs) };
  }

  /** @internal Readies the entry for an attempt. An earlier commit may have been undone since. */
  reopen(writer: object, result: Result): void {
    this.#inDoubt ||= this.committed;
    this.#writer = writer;
    this.#result = result;
    this.record(result);
  }

  /** @internal */
  record(result: Result, epoch = 0): void {
    if (this.committed) return; // by another call that was given the same entry
    if (result.outcome === "committed" || result.reason === "conflict" || result.reason === "expired") {
      this.#epoch = epoch;
      this.#inDoubt = false;
    }
    if (result.outcome === "unknown") this.#inDoubt = true;
    this.#result = this.#inDoubt && result.outcome === "refused" ? { ...result, outcome: "unknown" } : result;
  }
}
