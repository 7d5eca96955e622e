import type { ConnectionOptions } from "node:tls";
import { type Info, type LogRecord, type Page, type PageJson, parseUuid, toPage, toRecord } from "./api.js";
import { Cluster } from "./cluster.js";
import { Endpoint } from "./endpoint.js";
import { absent } from "./errors.js";
import { type Filter, toParameters } from "./filter.js";
import { Gateway } from "./gateway.js";
import type { Key } from "./key.js";
import { Ring, shuffled } from "./ring.js";
import { positionAfter, recordsOf, tail } from "./tail.js";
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
  /**
   * The only log that the client will write to or read. A validator of another counts as unreachable.
   * Without it, the client keeps to the log that most of its endpoints hold at its first call.
   */
  logId?: string;
  /**
   * The epoch that the caller last saw, so that a recovery forced since then is an EpochError.
   * Without it, that error comes to a write on a log that has ever been recovered, and to a read
   * that starts past a position that any recovery has given out again.
   */
  epoch?: number;
  /**
   * How long one validator gets to answer, how long a read goes on retrying, and
   * how long a tail stays with a validator that has no records. The default is 10 s.
   */
  timeoutMs?: number;
  /** Hears why the client left a validator. It must not throw. */
  onFailure?: (error: unknown) => void;
}

/** A stretch of the log. */
export interface Query extends Filter {
  /**
   * The first position wanted. The default is the oldest still held. With a filter it is the start of the log:
   * if a trimmed record may match, the read fails with "trimmed", whose firstPosition is where the rest begins.
   */
  from?: number;
  /**
   * The epoch in which the positions before from were read, as a page or a record gives it. In any later one the read fails with
   * an EpochError, whatever the client has accepted. The default is left to the Config and acceptEpoch, which can speak for only one reader.
   */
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
    checkWhole({ epoch });
    // A token that was read from a file ends in a newline.
    this.#token = token?.trim();
    if (/[^!-~]/.test(this.#token ?? "")) throw new TypeError("the token is not one word of ASCII");
    const ring = new Ring(shuffled(endpoints.map((url) => new Endpoint(url, tls))), timeoutMs, onFailure);
    this.#cluster = new Cluster(ring, logId === undefined ? undefined : parseUuid(logId), epoch);
  }

  /** Closes the client's connections. Abort any calls first, or they open new ones. */
  close(): void {
    for (const endpoint of this.#cluster.ring.endpoints) endpoint.close();
  }

  /**
   * The epoch in which a call would begin now, or zero before the first answer. Another task
   * may raise it, so store the epoch of an entry, record or page with its position.
   */
  get epoch(): number {
    return this.#cluster.epoch;
  }

  /**
   * Lets later calls begin in this epoch, after an EpochError. Calls that are under way keep theirs. If only writers
   * have had the error, a reader that names no epoch still gets it, should it start past what the recovery kept.
   */
  acceptEpoch(epoch: number): void {
    checkWhole({ epoch });
    this.#cluster.acceptEpoch(epoch);
  }

  /**
   * Returns the last position that still holds the record that it held in an earlier
   * epoch, such as an EpochError's known. A reader undoes what it read past that
   * position, and a gateway sends again what committed past it. It is zero if the
   * log cannot tell, and Infinity for the present epoch.
   */
  async keptThrough(epoch: number, { signal }: CallOptions = {}): Promise<number> {
    checkWhole({ epoch });
    return this.#cluster.keptThrough(epoch, signal);
  }

  /** Asks a validator who it is. Its logId is all zeros until the log is founded. */
  info({ signal }: CallOptions = {}): Promise<Info> {
    return this.#cluster.ring.ask(signal, (endpoint) => this.#cluster.info(endpoint, 0, signal));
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
   * To go on, give the page's next and epoch in the next query.
   */
  async read({ from = 0, epoch = 0, limit = 0, minPosition = 0, ...picked }: Query = {}, { signal }: CallOptions = {}): Promise<Page> {
    checkWhole({ from, epoch, limit, minPosition });
    const filter = toParameters(picked);
    const query = { from, limit, min_position: minPosition, ...filter };
    const reading = this.#cluster.beginReading(epoch);
    const convert = (json: PageJson, readIn: number) => {
      const page = toPage(json, readIn);
      positionAfter(page, from, filter);
      return page;
    };
    const request = { path: "/v1/records", query, token: this.#token };
    const leave = this.#cluster.takeBookmark(reading, from, filter);
    try {
      const page = await this.#cluster.read(reading, from, signal, () => request, convert);
      leave(page.next);
      return page;
    } catch (error) {
      leave(0, error);
      throw error;
    }
  }

  /**
   * Finds a write by its ID. Undefined means that it has not committed. An attempt in flight still may, so only
   * writing it again gives a final answer. A name that no gateway has is an ApiError, "unknown_gateway".
   * So is an ID that the log may have forgotten, "too_old": that write may have committed.
   */
  async lookup(gateway: string, id: string, { signal }: CallOptions = {}): Promise<LogRecord | undefined> {
    const request = { path: "/v1/lookup", query: { gateway, id: parseUuid(id) }, token: this.#token };
    return this.#cluster.read(this.#cluster.beginLookup(), 0, signal, () => request, toRecord).catch(absent);
  }

  /**
   * Yields every record from a position on, once each and in order, waiting for
   * new ones. Position zero means the oldest still held.
   *
   * It outlasts any outage by resuming at another validator. It also leaves one
   * that sends no record for the timeout, since a validator that is cut off looks
   * just like an idle one. It throws only what retrying cannot cure: the signal's
   * reason, an EpochError, a WrongLogError or a GapError from every endpoint, or an
   * ApiError such as "trimmed".
   *
   * It keeps to one epoch: the one given, as in a Query, or else the one that the client has accepted now.
   */
  tail(from = 0, { epoch, signal }: CallOptions & Pick<Query, "epoch"> = {}): AsyncIterableIterator<LogRecord> {
    return recordsOf(this.tailFiltered({ from, epoch }, { signal }));
  }

  /**
   * As tail, for the records that a filter picks. It yields pages, so that a reader of rare records can
   * store how far it has looked: a page may be empty, and its next is the position to resume from.
   *
   * It never ends by itself, since a record of any time may yet commit.
   * Nothing less proves that the range is complete.
   */
  tailFiltered(
    { from = 0, epoch = 0, ...picked }: Filter & Pick<Query, "from" | "epoch">,
    { signal }: CallOptions = {},
  ): AsyncIterableIterator<Page> {
    checkWhole({ from, epoch });
    const filter = toParameters(picked);
    return tail(this.#cluster, this.#cluster.beginReading(epoch), from, filter, this.#token, signal);
  }
}

/** Without this, a position that is NaN would quietly read from the start, and such an epoch would hide a recovery. */
function checkWhole(numbers: Record<string, number>): void {
  for (const [name, n] of Object.entries(numbers)) {
    if (!Number.isSafeInteger(n) || n < 0) throw new RangeError(`${name} must be a whole number, not ${typeof n} ${n}`);
  }
}
