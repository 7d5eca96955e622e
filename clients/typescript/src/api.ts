// What travels between Weir and its clients, and its spelling in JSON.

export const MAX_PAYLOAD_BYTES = 256 << 10;

/** The log ID of a validator that has no log yet. */
export const NO_LOG = "00000000-0000-0000-0000-000000000000";

/** The epoch in which a log is founded. Every other is a random number, so none is later by its size. */
export const FIRST_EPOCH = 1;

/** Whether a log ID is the one that a restore drill gives for its copy of a log. */
export const isDrill = (logId: string): boolean => logId.startsWith("6472696c-6c00-");

/** How a log's writes are signed. Only a cluster founded as a lab takes synthetic signatures. */
export type Scheme = "ed25519" | "synthetic";

export interface Info {
  logId: string;
  epoch: number;
  /** The validator is in no cluster that takes writes, so its epoch may be an old one, or that of a mistaken restore. */
  epochUnconfirmed: boolean;
  /** The validator has a leader but is not current, so a client does better at another. */
  behind?: boolean;
  /** Which formats the log may hold. */
  level?: number;
  signatures: Scheme;
  validator: string;
  version: string;
  /** The latest that led to this epoch, oldest first. */
  recoveries: Recovery[];
}

/** How an epoch began: with a restore, a forced recovery, a growth, or by going on without a voter. */
export interface Recovery {
  epoch: number;
  /** The epoch of the folder or backup that it was made from. */
  fromEpoch: number;
  /** The last position that it kept. Later ones were given anew. */
  keptThrough: number;
  /** Set for a growth, which undoes nothing. But snapshots from before it may have acknowledged writes that the log lacks. */
  lossless?: true;
  /** Set for a move of most folders. */
  moved?: true;
}

/**
 * Whether the numbers alone show that an epoch began before another. They rise with time, except that those from 2^52 on are
 * random. Those precede every epoch that is a date in microseconds, and have no order among themselves.
 */
export function epochPrecedes(epoch: number, other: number): boolean {
  const leastDated = 1.7e15;
  const rank = (each: number) => (each < 2 ** 52 ? each : leastDated - 0.5);
  return rank(epoch) < rank(other);
}

/** Whether the log's epoch is known to be later than another. The date of a growth or a move does not count, since an old cluster can begin one unaided. */
export function follows(info: Info, epoch: number): boolean {
  let chosen = info.epoch;
  for (const recovery of info.recoveries.toReversed()) {
    if (recovery.epoch !== chosen || !(recovery.lossless || recovery.moved)) break;
    chosen = recovery.fromEpoch;
  }
  return epochPrecedes(epoch, chosen) || keptSince(info, epoch) !== undefined;
}

/** The last position at which what another epoch acknowledged surely stands, or undefined if the log does not descend from that. */
export function keptSince(info: Info, epoch: number): number | undefined {
  let at = info.epoch;
  let position = Infinity;
  for (const recovery of info.recoveries.toReversed()) {
    if (at === epoch || recovery.epoch !== at) break;
    at = recovery.fromEpoch;
    position = Math.min(position, recovery.lossless ? 0 : recovery.keptThrough);
  }
  return at === epoch ? position : undefined;
}

/**
 * - committed: durable on a majority
 * - refused: this attempt will never commit; only a void gives a write up
 * - unknown: may commit; retry with the same ID
 * - invalid: retrying cannot help
 */
export type Outcome = "committed" | "refused" | "unknown" | "invalid";

export interface Result {
  outcome: Outcome;
  /** The write's place in the log. With a conflict, that of the write that holds the ID. */
  position?: number;
  duplicate?: boolean;
  /** With a conflict: the write that holds the ID is a void. */
  void?: boolean;
  /** With a commit: the gateway is allowed bundles. */
  bundles?: boolean;
  /** With a commit: the other validators of this one's region are answering sooner. */
  slow?: boolean;
  /** One of the API's reasons, or the client's own: paused, unreachable, no_answer or proxy_limit. */
  reason?: string;
  /** How long the whole gateway should send nothing. */
  retryAfterMs?: number;
  /** How many writes a second the gateway should send while it has any waiting. */
  pace?: number;
  /** "validator" if another validator may take the write at once. Otherwise the hints speak of the cluster. */
  scope?: string;
  field?: string;
  message?: string;
}

/** A committed write. */
export interface LogRecord {
  position: number;
  /** When it was given its position, which an outage can put long before its commit. It goes back only where wrong clocks were put right. It is null if there is none. */
  time: Date | null;
  gateway: string;
  id: string;
  keyVersion: number;
  payload: Buffer;
  signature: Buffer;
  /** Marks a cancellation, which has no payload and moves no money. */
  void: boolean;
  /** Where it is in its bundle, if it is in one. Its signature is then the bundle's. */
  bundle?: BundlePlace;
  /** Marks a lookup of a write whose bytes the log no longer holds. */
  trimmed: boolean;
  /** In a gateway's own lookup, the last position that the log's backup holds. It is absent if retention waits for no backup. */
  backedUp?: number;
  /** The epoch in which it was read. */
  epoch: number;
}

export interface BundlePlace {
  /** It counts from zero, so the bundle begins that many positions earlier. */
  index: number;
  count: number;
  /** In base64. */
  seed: string;
}

/** A record of a page or a tail. */
export interface ReadRecord extends LogRecord {
  /** Where to go on after this record. Store it with whatever you make of the record. */
  cursor: string;
}

export interface Page {
  records: ReadRecord[];
  /** The position to read from next. With a filter, it says how far the validator has looked. */
  next: number;
  /** The newest position that the validator had applied. */
  last: number;
  /** How many records it passed over only because they lack the time that a range tests. */
  undated: number;
  /** It also passed over deleted records of which nobody can tell how many had no time. */
  undatedUnknown?: boolean;
  /** Where to go on after this page. Store it, and not next, which names no history. */
  cursor: string;
  /** The epoch in which it was read. */
  epoch: number;
}

export interface OrderJson {
  sequence: string;
  offset: number;
  epoch: number;
}

export type InfoJson = Omit<Info, "logId" | "epochUnconfirmed" | "recoveries"> & {
  log_id: string;
  epoch_unconfirmed?: boolean;
  recoveries?: { epoch: number; from_epoch: number; kept_through: number; lossless?: boolean; moved?: boolean }[];
};
export type ResultJson = Omit<Result, "retryAfterMs"> & { retry_after_ms?: number };
export type PageJson = Pick<Page, "next" | "last"> & { records?: RecordJson[] | null; undated?: number; undated_unknown?: boolean; cursor?: string };

export interface WriteJson {
  gateway: string;
  id: string;
  payload: string;
  signature: string;
  key_version?: number;
  void?: boolean;
}

/** Only a bundle's first write has these. */
export interface SigningJson {
  signature?: string;
  bundle?: Omit<BundlePlace, "index">;
}

export interface RecordJson extends Omit<WriteJson, "payload" | "signature"> {
  bundle?: BundlePlace;
  position: number;
  time?: string | null;
  payload: string | null;
  signature: string | null;
  trimmed?: boolean;
  backed_up?: number;
  cursor?: string;
}

export interface ErrorJson {
  /** A validator's answer to writes always has one. */
  outcome?: string;
  reason: string;
  message?: string;
  field?: string;
  retry_after_ms?: number;
  scope?: string;
  first_position?: number;
  cursor?: string;
}

export function toInfo({ log_id, epoch_unconfirmed = false, recoveries = [], ...rest }: InfoJson): Info {
  if (typeof log_id !== "string") throw new Error("the answer names no log");
  return {
    logId: log_id,
    epochUnconfirmed: epoch_unconfirmed,
    ...rest,
    recoveries: recoveries.map((r) => ({
      epoch: r.epoch,
      fromEpoch: r.from_epoch,
      keptThrough: r.kept_through,
      ...(r.lossless && { lossless: true }),
      ...(r.moved && { moved: true }),
    })),
  };
}

export function toResult({ retry_after_ms, ...rest }: ResultJson): Result {
  const result: Result = retry_after_ms ? { ...rest, retryAfterMs: retry_after_ms } : rest;
  // An outcome from a later version promises nothing.
  if (!["committed", "refused", "invalid"].includes(result.outcome)) result.outcome = "unknown";
  return result;
}

export function toRecord(json: RecordJson, epoch: number): LogRecord {
  if (!(json.position > 0)) throw new Error("the answer is not a record");
  return {
    position: json.position,
    time: json.time ? new Date(json.time) : null,
    gateway: json.gateway,
    id: json.id,
    keyVersion: json.key_version || 1,
    payload: Buffer.from(json.payload ?? "", "base64"),
    signature: Buffer.from(json.signature ?? "", "base64"),
    void: json.void ?? false,
    trimmed: json.trimmed ?? false,
    epoch,
    ...(json.bundle && { bundle: json.bundle }),
    ...(json.backed_up !== undefined && { backedUp: json.backed_up }),
  };
}

/** Checks a UUID, and returns it as the API spells it. */
export function parseUuid(text: string): string {
  if (!/^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(text)) {
    throw new TypeError(`${JSON.stringify(text)} is not a UUID`);
  }
  return text.toLowerCase();
}

export const uuidBytes = (uuid: string): Buffer => Buffer.from(parseUuid(uuid).replaceAll("-", ""), "hex");
