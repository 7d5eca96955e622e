import type { ErrorJson, Result } from "./api.js";

/** A validator's answer to a request that failed. */
export class ApiError extends Error {
  override readonly name = "ApiError";
  readonly reason: string;
  readonly field: string | undefined;
  /** The validator's own words. */
  readonly detail: string | undefined;
  readonly retryAfterMs: number | undefined;
  readonly scope: string | undefined;
  /** With the reason "trimmed", the oldest record still held. */
  readonly firstPosition: number | undefined;
  /** With the reason "wrong_epoch", or a consumer's "trimmed", where the reader can go on. */
  readonly cursor: string | undefined;

  constructor(
    readonly status: number,
    body: ErrorJson,
  ) {
    super(describe(body.reason, body.field, body.message));
    this.reason = body.reason;
    this.field = body.field;
    this.detail = body.message;
    this.retryAfterMs = body.retry_after_ms;
    this.scope = body.scope;
    this.firstPosition = body.first_position;
    this.cursor = body.cursor;
  }
}

/** A 413 that is no validator's. Like any other word of a proxy, it does not prove that the request went no further. */
export class ProxyLimitError extends Error {
  override readonly name = "ProxyLimitError";
}

/** A request that has certainly had no effect. */
export class UnreachableError extends Error {
  override readonly name = "UnreachableError";
}

/** A validator of another log. It has neither stored nor judged anything, so it counts as unreachable. */
export class StrangerError extends UnreachableError {}

/** Every endpoint serves another log than the client's. */
export class WrongLogError extends Error {
  override readonly name = "WrongLogError";

  constructor(cause: StrangerError) {
    super(`every endpoint serves another log: ${cause.message}`, { cause });
  }
}

/** A validator skipped a position. */
export class GapError extends Error {
  override readonly name = "GapError";
}

/**
 * The log has begun a new epoch, as a restore does. That may have lost acknowledged writes, and given their
 * positions to others. A writer's calls fail with this until it has put its records right, with the help of
 * Client.keptThrough, and calls Client.acceptEpoch. A reader gets it only if a record that it has read may be gone.
 */
export class EpochError extends Error {
  override readonly name = "EpochError";

  constructor(
    readonly known: number,
    readonly now: number,
    /** For a reader that named its start: it undoes what it has read after the position, and goes on from the cursor. */
    readonly resume?: { position: number; cursor: string },
  ) {
    const advice = resume ? `; undo what was read after position ${resume.position}, and go on from the cursor ${resume.cursor}` : "";
    super(`the log has gone from epoch ${known} to epoch ${now}, which may have lost acknowledged writes${advice}`);
  }
}

/**
 * The first entry that a call did not see commit. Only a "conflict" shows that it is not in the log and
 * never will be. The cause is what ended the call early, if anything did.
 */
export class WriteError extends Error {
  override readonly name = "WriteError";

  constructor(
    readonly id: string,
    readonly result: Result,
    cause?: unknown,
  ) {
    super(describe(`write ${id}`, result.outcome, result.reason, result.field, result.message), { cause });
  }
}

const describe = (...parts: (string | undefined)[]) => parts.filter(Boolean).join(": ");

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message : String(error));

/** A reason from a later version promises nothing. */
const REFUSALS = new Set([
  "over_capacity",
  "over_share",
  "lookups_busy",
  "no_leader",
  "no_space",
  "catching_up",
  "repairing",
  "upgrade_needed",
  "wrong_epoch",
]);

/** What an error for a whole request means for each write in it. */
export function outcomeOf(error: unknown): Result {
  const message = messageOf(error);
  if (error instanceof UnreachableError || error instanceof WrongLogError) {
    return { outcome: "refused", reason: "unreachable", message };
  }
  if (error instanceof ProxyLimitError) return { outcome: "unknown", reason: "proxy_limit", message };
  if (!(error instanceof ApiError)) return { outcome: "unknown", reason: "no_answer", message };

  const { status, reason, field, retryAfterMs, scope } = error;
  const detail = { reason, field, retryAfterMs, message: error.detail, ...(scope && { scope }) };
  if (REFUSALS.has(reason)) return { outcome: "refused", ...detail };
  return { outcome: status < 500 && status !== 408 && status !== 429 ? "invalid" : "unknown", ...detail };
}

/** Turns a lookup's "not found" into undefined. */
export function absent(error: unknown): undefined {
  if (error instanceof ApiError && error.reason === "not_found") return undefined;
  throw error;
}

/** Whether the log is not the one that the caller believes it to be. */
export const logChanged = (error: unknown): boolean => error instanceof EpochError || error instanceof WrongLogError;

/** Whether asking again, or elsewhere, cannot help. */
export const permanent = (error: unknown): boolean => logChanged(error) || outcomeOf(error).outcome === "invalid";
