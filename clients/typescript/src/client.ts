import type { ConnectionOptions } from "node:tls";
import { FIRST_EPOCH, type Info, type LogRecord, NO_LOG, type Page, parseUuid, type ReadRecord, type Scheme, toRecord } from "./api.js";
import { Cluster } from "./cluster.js";
import { Consumption, type Worker } from "./consume.js";
import { Endpoint } from "./endpoint.js";
import { absent } from "./errors.js";
import { Gateway } from "./gateway.js";
import type { Key } from "./key.js";
import { checkWhole, type Query, Reading } from "./reading.js";
import { recordsOf } from "./tail.js";
import type { CallOptions } from "./wait.js";

const DEFAULT_TIMEOUT_MS = 10_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Where a cluster is, and what to expect of it. */
export interface Config {
  /** The URLs of validators, or of proxies in front of them. */
  endpoints: readonly string[];
  /** Admits reads. Writes need none, nor does a Gateway that reads its own records. */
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

/** A connection to one cluster. It stays with one validator until that fails, and then moves to another. */
export class Client {
  readonly #cluster: Cluster;
  readonly #token: string | undefined;
  readonly #reading: Reading;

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
    this.#reading = new Reading(this.#cluster, this.#token);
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
   * It is zero after a growth too: see Recovery.lossless.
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
    return this.#reading.read(query, signal);
  }

  /**
   * Finds a write by its ID. Undefined means that it has not committed. An attempt in flight still may, so only
   * writing it again gives a final answer. A name that no gateway has is an ApiError, "unknown_gateway".
   * So is an ID that the log may have forgotten, "too_old": that write may have committed.
   */
  async lookup(gateway: string, id: string, { signal }: CallOptions = {}): Promise<LogRecord | undefined> {
    const request = { path: "/v1/lookup", query: { gateway, id: parseUuid(id) }, token: this.#token };
    return this.#cluster.askInTurn({ ...request, signal, convert: toRecord }).catch(absent);
  }

  /**
   * Whether the gateway with this public key signed a record that this client has read. For a bundled one it reads
   * the rest of the bundle, and throws if it cannot. A reader that has those records already saves that with verifyBundle.
   */
  async verify(record: LogRecord, publicKey: Uint8Array, { scheme, signal }: CallOptions & { scheme?: Scheme } = {}): Promise<boolean> {
    return this.#reading.verify(record, publicKey, scheme, signal);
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
    return this.#reading.tail(query, signal);
  }

  /**
   * Waits until the worker gets its shard, applies its records in order, and saves its cursor each second. If it loses the
   * shard, it stands by again. It outlasts any outage, and throws only what needs the caller: the signal's reason,
   * a callback's error, an EpochError, or an ApiError such as "trimmed" or "consumer_stopped".
   */
  consume(worker: Worker, { signal }: CallOptions = {}): Promise<never> {
    checkWhole({ shard: worker.shard, epoch: worker.epoch ?? 0 });
    return new Consumption(this.#cluster, this.#token, worker).run(signal);
  }
}
