import type { Page } from "./api.js";
import { ApiError } from "./errors.js";

/** A test of one record. A range includes its first bound, and stops just before its second. */
export interface Filter {
  /** A range for the record's time, which validators' clocks gave it. */
  since?: Date;
  until?: Date;
  /** A range for the time in its ID, which its gateway signed. */
  createdSince?: Date;
  createdUntil?: Date;
  /** Picks a record that lacks a time which is tested. By default such a record fails the read with "malformed". */
  includeUndated?: boolean;
  /** Leaves such a record out instead, and counts it in its page's undated. */
  countUndated?: boolean;
  gateway?: string;
}

/** A filter as the API spells it, or undefined if it picks every record. */
export type FilterParameters = Record<string, string | undefined> | undefined;

export function toParameters({ since, until, createdSince, createdUntil, includeUndated, gateway }: Filter): FilterParameters {
  for (const [name, time] of Object.entries({ since, until, createdSince, createdUntil })) {
    if (time !== undefined && !(time instanceof Date && time.getTime() >= 0 && time.getUTCFullYear() <= 9999)) {
      throw new RangeError(`${name} must be a Date from 1970 to 9999, not ${time}`);
    }
  }
  if (since && until && until <= since) throw new RangeError("until must be later than since");
  if (createdSince && createdUntil && createdUntil <= createdSince) throw new RangeError("createdUntil must be later than createdSince");
  if (gateway !== undefined && !/^[\w.-]{1,64}$/.test(gateway)) throw new TypeError(`${JSON.stringify(gateway)} is no gateway's name`);
  if (!(since || until || createdSince || createdUntil)) return gateway ? { gateway } : undefined;
  return {
    since: since?.toISOString(),
    until: until?.toISOString(),
    created_since: createdSince?.toISOString(),
    created_until: createdUntil?.toISOString(),
    undated: includeUndated ? "include" : "count",
    gateway,
  };
}

/** Returns a page, unless it has left out undated records and the filter does not allow that. */
export function checkCount(page: Page, { includeUndated, countUndated }: Filter): Page {
  if (includeUndated || countUndated || !(page.undated || page.undatedUnknown)) return page;
  const message = "the log has records that lack the time which this range tests; set includeUndated to get them too, or countUndated to have each page count them";
  throw new ApiError(400, { reason: "malformed", field: "undated", message });
}

export async function* checkCounts(pages: AsyncIterable<Page>, filter: Filter): AsyncGenerator<Page, void> {
  for await (const page of pages) yield checkCount(page, filter);
}
