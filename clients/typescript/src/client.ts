import type { ConnectionOptions } from "node:tls";
import { FIRST_EPOCH, type Info, type LogRecord, NO_LOG, type Page, type PageJson, parseUuid, type ReadRecord, toRecord } from "./api.js";
import { Cluster } from "./cluster.js";
import { Consumption, type Worker } from "./consume.js";
import { Endpoint } from "./endpoint.js";
import { absent } from "./errors.js";
import { checkCount, checkCounts, type Filter, toParameters } from "./filter.js";
import { Gateway } from "./gateway.js";
import type { Key } from "./key.js";
import { asEpochError, type Start, startAfter, startParameters, toPage } from "./pages.js";
import { recordsOf, tail } from "./tail.js";
import type { CallOptions } from "./wait.js";

const DEFAULT_TIMEOUT_MS = 10_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Where a cluster is, and what to expect of it. */
export interface Config {
  /** The URLs of validators, or of proxies in front of them. */
  endpoints: readonly string[];
  /** Admits reads. Writes need none. */
  token?: string;
  /** For https endpoints, such as { ca }. The default trusts Node's authorities. */
  tls?: ConnectionOptions;
  /** The only log that the client will write to or read, as `weir status` shows it. A validator of another counts as unreachable. */
  logId: string;
  /**
   * The epoch in which the caller last wrote, which is by default the first. Writes commit in
   * no other until acceptEpoch. Readers have no use for it, since each has its own cursor.
   */
  epoch?: number;
  /**
   * How long one validator gets to answer, how long a read goes on retrying, and
   * how long a tail stays with a validator that has no records. The default is 10 s. One that
   * answers nothing at all is left within two seconds, if another endpoint answers.
   */
  timeoutMs?: number;
  /** Hears why the client left a validator. It must not throw. */
  onFailure?: (error: unknown) => void;
}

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

/** A connection to one cluster. It stays with one validator until that fails, and then moves to another. */
export class Client {
  readonly #cluster: Cluster;
  readonly #token: string | undefined;

  /** Checks the configuration. It contacts nobody. */
  constructor({ endpoints, token, tls, logId, epoch = 0, timeoutMs = DEFAULT_TIMEOUT_MS, onFailure = () => {} }: Config) {
    if (endpoints.length === 0) throw new TypeError("the client's configuration has no endpoints");
    if (!(timeoutMs > 0 && timeoutMs <= LONGEST_TIMER_MS)) {
      throw new RangeError(`timeoutMs must be from 1 to ${LONGEST_TIMER_MS}`);
    }
    if (!logId || logId === NO_LOG) throw new TypeError("the client's configuration needs a logId; `weir status` shows it");
    checkWhole({ epoch });
    // A token that was read from a file ends in a newline.
    this.#token = token?.trim();
    if (/[^!-~]/.test(this.#token ?? "")) throw new TypeError("the token is not one word of ASCII");
    const each = endpoints.map((url) => new Endpoint(url, tls));
    this.#cluster = new Cluster(each, { timeoutMs, onFailure }, parseUuid(logId.trim()), epoch || FIRST_EPOCH);
  }

  /** Closes the client's connections. Abort any calls first, or they open new ones. */
  close(): void {
    this.#cluster.endpoints.close();
  }

  /** The epoch in which a write would begin now. Another task may change it, so store an entry's own with its position. */
  get epoch(): number {
    return this.#cluster.epoch;
  }

  /** Lets later writes begin in the epoch that an EpochError has given as now. Calls that are under way keep theirs. */
  acceptEpoch(epoch: number): void {
    checkWhole({ epoch });
    this.#cluster.acceptEpoch(epoch);
  }

  /**
   * Returns the last position that still holds the record that it held in another epoch, such as an EpochError's known.
   * A gateway sends again what committed past it. It is zero if the log cannot tell, and Infinity for the present epoch.
   */
  async keptThrough(epoch: number, { signal }: CallOptions = {}): Promise<number> {
    checkWhole({ epoch });
    return this.#cluster.keptThrough(epoch, signal);
  }

  /** Asks a validator who it is. Its logId is all zeros until the log is founded. */
  info({ signal }: CallOptions = {}): Promise<Info> {
    return this.#cluster.endpoints.ask(signal, (endpoint, signal) => this.#cluster.info(endpoint, signal));
  }

  /** Returns a writer for the gateway that the key names. */
  gateway(key: Key): Gateway {
    return new Gateway(this.#cluster, key);
  }

  /**
   * Returns one page of the log. It may be shorter than the limit even when more
   * follows: the reader is at the end once next is past last. With a filter, a page
   * may be empty, and a record that commits later may still be in its range.
   *
   * To go on, give the page's cursor in the next query.
   */
  async read(query: Query = {}, { signal }: CallOptions = {}): Promise<Page> {
    const { limit = 0, minPosition = 0 } = query;
    checkWhole({ limit, minPosition });
    const start = startOf(query);
    const filter = toParameters(query);
    return this.#cluster.ask({
      path: "/v1/records",
      query: { ...startParameters(start), limit, min_position: minPosition, ...filter },
      token: this.#token,
      signal,
      convert: (json: PageJson) => checkCount(toPage(json, this.#cluster.logId, start, filter), query),
      convertError: (error, epoch) => asEpochError(error, start, epoch),
    });
  }

  /**
   * Finds a write by its ID. Undefined means that it has not committed. An attempt in flight still may, so only
   * writing it again gives a final answer. A name that no gateway has is an ApiError, "unknown_gateway".
   * So is an ID that the log may have forgotten, "too_old": that write may have committed.
   */
  async lookup(gateway: string, id: string, { signal }: CallOptions = {}): Promise<LogRecord | undefined> {
    const request = { path: "/v1/lookup", query: { gateway, id: parseUuid(id) }, token: this.#token };
    return this.#cluster.ask({ ...request, signal, convert: toRecord }).catch(absent);
  }

  /**
   * Yields every record from a position on, or after a cursor, once each and in order, waiting for
   * new ones. Position zero means the oldest still held.
   *
   * It outlasts any outage by resuming at another validator. It also leaves one
   * that sends no record for the timeout, since a validator that is cut off looks
   * just like an idle one. It throws only what retrying cannot cure: the signal's
   * reason, an EpochError, a WrongLogError or a GapError from every endpoint, or an
   * ApiError such as "trimmed".
   */
  tail(start: number | string = 0, { epoch, signal }: CallOptions & Pick<Query, "epoch"> = {}): AsyncIterableIterator<ReadRecord> {
    return recordsOf(this.tailFiltered(typeof start === "string" ? { cursor: start, epoch } : { from: start, epoch }, { signal }), signal);
  }

  /**
   * As tail, for the records that a filter picks. It yields pages, so that a reader of rare records can
   * store how far it has looked: a page may be empty, and its cursor is where to resume.
   *
   * It never ends by itself, since a record of any time may yet commit.
   */
  tailFiltered(query: Omit<Query, "limit" | "minPosition">, { signal }: CallOptions = {}): AsyncIterableIterator<Page> {
    return checkCounts(tail(this.#cluster, startOf(query), toParameters(query), this.#token, signal), query);
  }

  /**
   * Waits until the worker gets its shard, applies its records in order, and saves its cursor each second. If it loses the
   * shard, it stands by again. It outlasts any outage, and throws only what needs the caller: the signal's reason,
   * a callback's error, an EpochError, or an ApiError such as "trimmed" or "consumer_stopped".
   */
  consume(worker: Worker, { signal }: CallOptions = {}): Promise<never> {
    checkWhole({ shard: worker.shard });
    return new Consumption(this.#cluster, this.#token, worker).run(signal);
  }
}

function startOf({ cursor, from = 0, epoch = 0, minPosition = 0 }: Query): Start {
  checkWhole({ from, epoch });
  // Until an upgrade is complete, a validator does not check a position with no epoch.
  if (cursor === undefined) return { cursor, from, epoch: epoch || (from > 1 || minPosition ? FIRST_EPOCH : 0), bare: !epoch && Math.max(from, minPosition) > 1 };
  if (from || epoch) throw new TypeError("a cursor says where to read and in which epoch, so leave out from and epoch");
  return startAfter(cursor);
}

/** Without this, a position that is NaN would quietly read from the start, and such an epoch would hide a recovery. */
function checkWhole(numbers: Record<string, number>): void {
  for (const [name, n] of Object.entries(numbers)) {
    if (!Number.isSafeInteger(n) || n < 0) throw new RangeError(`${name} must be a whole number, not ${typeof n} ${n}`);
  }
}
