// Where a reader starts, and the pages and cursors with which it goes on.

import { FIRST_EPOCH, type Page, type PageJson, toRecord } from "./api.js";
import { ApiError, EpochError, GapError, StrangerError } from "./errors.js";
import type { FilterParameters } from "./filter.js";

/** The position, the term, the epoch and the log. */
const CURSOR = /^(\d+)\.\d+\.([1-9]\d*)\.([0-9a-f]{32})$/;

/** A reader's place in one history of the log. */
export interface Start {
  cursor: string | undefined;
  /** The first position wanted, or zero for the oldest. */
  from: number;
  /** Zero if the reader has named none. */
  epoch: number;
  /** Set if the first epoch is only assumed. In any other, the position may come from a restore that was given up. */
  bare?: boolean;
}

export function startAfter(cursor: string): Start {
  const [, position, epoch] = CURSOR.exec(cursor) ?? [];
  if (!position) throw new TypeError(`cursor must be the whole cursor of a page or a record, not ${JSON.stringify(cursor)}`);
  return { cursor, from: Number(position) + 1, epoch: Number(epoch) };
}

export const startParameters = ({ cursor, from, epoch }: Start) => (cursor ? { cursor } : { from, epoch });

/** Checks that a page is of the log, and goes on from the start. Only a filter may skip positions. */
export function toPage({ records, next, last, undated = 0, undated_unknown, cursor = "" }: PageJson, logId: string, start: Start, filter: FilterParameters): Page {
  if (!(next > 0)) throw new Error("the answer is not a page");
  const [, , stated, log] = CURSOR.exec(cursor) ?? [];
  if (!log) throw new Error("the answer has no cursor");
  if (log !== logId.replaceAll("-", "")) throw new StrangerError(`the validator holds log ${log}`);
  const epoch = Number(stated);
  if (start.bare && epoch !== FIRST_EPOCH) {
    const message = `is needed with a position, since the log has had more than one; resume from a cursor, or name the position's epoch, which is 1 for the first and ${epoch} for the present one`;
    throw new ApiError(400, { reason: "malformed", field: "epoch", message });
  }
  let due = start.from;
  const read = (records ?? []).map((json) => {
    const record = toRecord(json, epoch);
    if (record.position < due || (record.position > due && due !== 0 && !filter)) {
      throw new GapError(`gap in the log: position ${record.position} came where ${due} was due`);
    }
    due = record.position + 1;
    return Object.assign(record, { cursor: cursor.replace(/^\d+/, String(record.position)) });
  });
  return { records: read, next, last, undated, ...(undated_unknown && { undatedUnknown: true }), epoch, cursor };
}

/** Converts a validator's "wrong_epoch", which it gave in an epoch, and passes any other error on. */
export function asEpochError(error: unknown, start: Start, stated: number): unknown {
  if (!(error instanceof ApiError && error.reason === "wrong_epoch")) return error;
  const known = start.epoch || FIRST_EPOCH;
  if (!error.cursor) return new EpochError(known, stated);
  const { from, epoch } = startAfter(error.cursor);
  return new EpochError(known, epoch, { position: from - 1, cursor: error.cursor });
}
