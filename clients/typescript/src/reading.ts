// Pages and tails, with a token or with a gateway's passes.

import { FIRST_EPOCH, type LogRecord, type Page, type PageJson, type Scheme } from "./api.js";
import type { Cluster } from "./cluster.js";
import type { Bearer } from "./endpoint.js";
import { ApiError } from "./errors.js";
import { checkCount, checkCounts, type Filter, toParameters } from "./filter.js";
import { verifyBundle, verifyRecord } from "./key.js";
import { asEpochError, type Start, startAfter, startParameters, toPage } from "./pages.js";
import { tail } from "./tail.js";

/** A stretch of the log. */
export interface Query extends Filter {
  /**
   * Where to go on, as a page or a record gives it, in place of from and epoch. If the log no
   * longer holds all that was read through it, the read fails with an EpochError.
   */
  cursor?: string;
  /**
   * The first position wanted. The default is the oldest still held. With a filter it is the start of the log:
   * if a trimmed record may match, the read fails with "trimmed", whose firstPosition is where the rest begins.
   */
  from?: number;
  /** The epoch of from and minPosition, such as an entry's. It may be left out only while the log is in the first. */
  epoch?: number;
  /** The most records wanted. */
  limit?: number;
  /**
   * Lets any validator that has applied this position answer alone. Otherwise
   * the read sees every write acknowledged before it.
   */
  minPosition?: number;
}

/** Client has the comments. */
export class Reading {
  readonly #cluster: Cluster;
  readonly #token: Bearer | undefined;
  /** The gateway whose records are read, unless a query names one. */
  readonly #gateway: string | undefined;

  constructor(cluster: Cluster, token: Bearer | undefined, gateway?: string) {
    this.#cluster = cluster;
    this.#token = token;
    this.#gateway = gateway;
  }

  async read(query: Query, signal: AbortSignal | undefined): Promise<Page> {
    const { limit = 0, minPosition = 0 } = query;
    checkWhole({ limit, minPosition });
    const start = startOf(query);
    const filter = this.#parameters(query);
    return this.#cluster.askInTurn({
      path: "/v1/records",
      query: { ...startParameters(start), limit, min_position: minPosition, ...filter },
      token: this.#token,
      signal,
      convert: (json: PageJson) => checkCount(toPage(json, this.#cluster.logId, start, filter), query),
      convertError: (error, epoch) => asEpochError(error, start, epoch),
    });
  }

  tail(query: Query, signal: AbortSignal | undefined): AsyncIterableIterator<Page> {
    return checkCounts(tail(this.#cluster, startOf(query), this.#parameters(query), this.#token, signal), query);
  }

  async verify(record: LogRecord, publicKey: Uint8Array, scheme: Scheme | undefined, signal: AbortSignal | undefined): Promise<boolean> {
    const { bundle, position, epoch } = record;
    const { logId } = this.#cluster;
    if (record.trimmed) throw new ApiError(410, { reason: "trimmed", message: `the record at position ${position} is trimmed, and has no signature` });
    if (!bundle) return verifyRecord(record, logId, publicKey, scheme);
    if (bundle.index >= position) return false;
    const records: LogRecord[] = [];
    while (records.length < bundle.count) {
      const from = position - bundle.index + records.length;
      const page = await this.read({ from, epoch, limit: bundle.count - records.length, minPosition: position }, signal);
      if (page.records.length === 0) return false;
      records.push(...page.records);
    }
    return bundle.index < records.length && verifyBundle(records.with(bundle.index, record), logId, publicKey, scheme);
  }

  #parameters(query: Query) {
    return toParameters({ ...query, gateway: query.gateway ?? this.#gateway });
  }
}

function startOf(query: Query): Start {
  // Client.tail takes a bare cursor, and here one would quietly read from the start.
  if (typeof query !== "object") throw new TypeError(`a query is an object such as { cursor } or { from }, not a ${typeof query}`);
  const { cursor, from = 0, epoch = 0, minPosition = 0 } = query;
  checkWhole({ from, epoch });
  // Until an upgrade is complete, a validator does not check a position with no epoch.
  if (cursor === undefined) return { cursor, from, epoch: epoch || (from > 1 || minPosition ? FIRST_EPOCH : 0), bare: !epoch && Math.max(from, minPosition) > 1 };
  if (from || epoch) throw new TypeError("a cursor says where to read and in which epoch, so leave out from and epoch");
  return startAfter(cursor);
}

/** Without this, a position that is NaN would quietly read from the start, and such an epoch would hide a recovery. */
export function checkWhole(numbers: Record<string, number>): void {
  for (const [name, n] of Object.entries(numbers)) {
    if (!Number.isSafeInteger(n) || n < 0) throw new RangeError(`${name} must be a whole number, not ${typeof n} ${n}`);
  }
}
