// HTTP to one validator or proxy. Nothing here retries.
//
// It uses node:http and not fetch, because only the socket can tell whether a
// failed request had left: the difference between "refused" and "unknown".

import http from "node:http";
import https from "node:https";
import { isIP, type LookupFunction } from "node:net";
import type { ConnectionOptions } from "node:tls";
import { type ErrorJson, MAX_PAYLOAD_BYTES } from "./api.js";
import { ApiError, ProxyLimitError, StrangerError, UnreachableError } from "./errors.js";
import { onAbort } from "./wait.js";

const DIAL_TIMEOUT_MS = 3000;
/** The timeout passes in so many steps, so that a spell in which the program lets no connection proceed costs only one. */
const DIAL_STEPS = 10;
/**
 * Shorter than validators' and proxies' own. A connection that they close just
 * as it is reused makes a write's outcome unknown.
 */
const IDLE_TIMEOUT_MS = 20_000;
/** Holds the largest page in base64, with its field names. */
const MAX_ANSWER_BYTES = 16 << 20;
const TYPE_PARTS = "application/x-ndjson";
const MAX_ERROR_BYTES = 16 << 10;
/** How much of an answer earns more time, so that a trickle does not. */
const PROGRESS_BYTES = 4 << 10;
const MAX_LINE_BYTES = 2 * MAX_PAYLOAD_BYTES;
/** The reasons with which a validator turns a read down for good, by their status. */
const FINAL_REASONS: Record<number, string[]> = {
  400: ["malformed"],
  401: ["unauthorized", "unknown_gateway", "unknown_key", "retired_key", "bad_signature"],
  403: ["forbidden"],
  404: ["not_found"],
  409: ["wrong_epoch", "shard_held", "fenced", "consumer_stopped"],
  410: ["trimmed", "too_old"],
};

/** A token, or what signs a pass for each request. */
export type Bearer = string | (() => string);

export interface Request {
  path: string;
  /** Values that are zero or undefined are left out. */
  query?: Record<string, string | number | undefined>;
  /** JSON text, which makes the request a POST. */
  body?: string;
  token?: Bearer;
  /** The log that is meant. A validator of another turns the request away unread. */
  logId?: string;
  /** The epoch that writes are meant for. A validator in another refuses them. */
  epoch?: number;
  /** The value of Weir-Outbox. */
  outbox?: string;
  /** For the whole exchange, unless the answer is arriving: a page has the same size however thin the line is. */
  timeoutMs?: number;
  /** Asked when the timeout is over, which starts again if so. */
  deservesMore?: () => boolean;
  signal?: AbortSignal;
  /** Such a request keeps no program from ending. */
  background?: boolean;
  /** Hears the epoch of a validator's answer, or zero if that states none, before the body of a 200 is read. It may throw. */
  onEpoch?: (epoch: number, failure: ApiError | undefined) => void | Promise<void>;
}

export class Endpoint {
  readonly #base: string;
  readonly #secure: boolean;
  readonly #tls: ConnectionOptions;
  readonly #agent: http.Agent;
  /** Set once an http:// URL has answered as Weir does. */
  #servesPlain = false;
  /** Whether its latest 200 had the header Weir-Epoch. */
  #statesEpoch = false;

  constructor(
    readonly url: string,
    tls: ConnectionOptions = {},
    address?: string,
  ) {
    if (!/^https?:\/\//i.test(url) || !URL.canParse(url)) {
      throw new TypeError(`endpoint ${JSON.stringify(url)} is not a URL such as https://host:port`);
    }
    this.#base = url.replace(/\/+$/, "");
    this.#secure = new URL(url).protocol === "https:";
    this.#tls = tls;
    const pool = { keepAlive: true, timeout: IDLE_TIMEOUT_MS, ...(address && { lookup: always(address) }) };
    this.#agent = this.#secure ? new https.Agent({ ...tls, ...pool }) : new http.Agent(pool);
  }

  /** Returns the endpoint at one of its name's addresses. */
  at(address: string): Endpoint {
    return new Endpoint(this.url, this.#tls, address);
  }

  /** Says how another thread can reach a path, unless a token may not yet be sent here. */
  route(path: string): { url: string; tls: ConnectionOptions } | undefined {
    return this.#secure || this.#servesPlain ? { url: this.#base + path, tls: this.#tls } : undefined;
  }

  close(): void {
    this.#agent.destroy();
  }

  /** Returns the JSON of a 200. */
  async call<T>(request: Request): Promise<T> {
    const response = await this.#open(request);
    try {
      return JSON.parse(await readText(response, MAX_ANSWER_BYTES)) as T;
    } catch (cause) {
      throw new Error(`${this.#base}: unreadable answer`, { cause });
    }
  }

  /** Is call for an answer that may come in parts, with one to a line. */
  async *parts<T>(request: Request): AsyncGenerator<T> {
    const response = await this.#open(request);
    const inLines = response.headers["content-type"]?.startsWith(TYPE_PARTS);
    try {
      let rest = "";
      for await (const chunk of response.setEncoding("utf8") as AsyncIterable<string>) {
        const lines = inLines ? (rest + chunk).split("\n") : [rest + chunk];
        rest = lines.pop()!;
        if (rest.length > MAX_ANSWER_BYTES) throw new Error(`more than ${MAX_ANSWER_BYTES} bytes`);
        for (const line of lines) yield JSON.parse(line) as T;
      }
      if (rest) yield JSON.parse(rest) as T;
    } catch (cause) {
      throw new Error(`${this.#base}: unreadable answer`, { cause });
    }
  }

  /**
   * Yields the whole, non-empty lines of a 200, as many at once as have arrived. It reads only as fast as they are taken.
   * onProgress hears whenever more of a long line has arrived.
   */
  async *lines(request: Request, onProgress: () => void): AsyncGenerator<string[], never> {
    const response = await this.#open(request);
    let partial = "";
    let arrived = 0; // since the last progress
    for await (const chunk of response.setEncoding("utf8") as AsyncIterable<string>) {
      const lines = chunk.split("\n");
      if ((arrived += chunk.length) >= PROGRESS_BYTES) {
        arrived = 0;
        onProgress();
      }
      lines[0] = partial + lines[0];
      partial = lines.pop() ?? "";
      if (partial.length > MAX_LINE_BYTES) throw new Error(`${this.#base}: a line is longer than any record`);
      yield lines.filter((line) => line !== "");
    }
    throw new Error(`${this.#base}: the stream ended`);
  }

  /** Follows no redirect, so the token goes only where the caller sent it. */
  async #open(request: Request): Promise<http.IncomingMessage> {
    if (request.token && !this.#secure && !this.#servesPlain) {
      // If http:// is a slip for https://, the token would cross the network before anything failed.
      const { timeoutMs, signal } = request;
      await this.call({ path: "/v1/info", timeoutMs, signal });
      this.#servesPlain = true;
    }
    const response = await this.#send(request);
    try {
      const epoch = Number(response.headers["weir-epoch"]) || 0;
      const failure = response.statusCode === 200 ? undefined : await this.#failure(response, request.path, epoch);
      if (!failure) this.#statesEpoch = epoch !== 0;
      if (!failure || failure instanceof ApiError) await request.onEpoch?.(epoch, failure);
      if (failure) throw failure;
      return response;
    } catch (error) {
      response.destroy();
      throw error;
    }
  }

  #send({ path, query = {}, body, token, logId, epoch, outbox, timeoutMs, deservesMore, signal, background }: Request): Promise<http.IncomingMessage> {
    const url = new URL(this.#base + path);
    for (const [name, value] of Object.entries(query)) if (value) url.searchParams.set(name, String(value));
    if (epoch) url.searchParams.set("epoch", String(epoch)); // beside the header, since a proxy may drop either
    const headers: http.OutgoingHttpHeaders = {};
    if (token) headers["Authorization"] = `Bearer ${typeof token === "string" ? token : token()}`;
    if (logId) headers["Weir-Log"] = logId;
    if (epoch) headers["Weir-Epoch"] = epoch;
    if (outbox) headers["Weir-Outbox"] = outbox;
    if (path === "/v1/writes") headers["Accept"] = `${TYPE_PARTS}, application/json`;
    if (body) headers["Content-Type"] = "application/json";

    return new Promise((resolve, reject) => {
      if (signal?.aborted) throw new UnreachableError("the call was aborted", { cause: signal.reason });
      const options = { method: body ? "POST" : "GET", headers, agent: this.#agent };
      const request = (this.#secure ? https : http).request(url, options, resolve);
      const giveUpAfter = (ms: number, unless?: () => boolean, stepMs = ms) => {
        const timer: NodeJS.Timeout = setTimeout(() => (unless?.() ? timer.refresh() : request.destroy(new Error(`no answer in ${ms} ms`))), stepMs);
        return background ? timer.unref() : timer;
      };
      let steps = 0;
      const dialing = giveUpAfter(DIAL_TIMEOUT_MS, () => ++steps < DIAL_STEPS, DIAL_TIMEOUT_MS / DIAL_STEPS);
      const deadline = timeoutMs === undefined ? undefined : giveUpAfter(timeoutMs, deservesMore);
      const forget = onAbort(signal, () => request.destroy(new Error("the call was aborted")));

      let mayHaveLeft = false;
      const connected = () => {
        mayHaveLeft = true;
        clearTimeout(dialing);
      };
      request.on("socket", (socket) => {
        if (background) socket.unref();
        if (socket.connecting) socket.once(this.#secure ? "secureConnect" : "connect", connected);
        else connected();
      });
      request.on("response", ({ socket }) => {
        let mark = socket.bytesRead;
        const renew = () => {
          if (socket.bytesRead - mark < PROGRESS_BYTES) return;
          mark = socket.bytesRead;
          deadline?.refresh();
        };
        socket.on("data", renew);
        request.on("close", () => socket.off("data", renew));
      });
      request.on("error", (cause: NodeJS.ErrnoException) => {
        const why = cause.message || cause.code; // a host with several addresses gives no message
        if (mayHaveLeft) reject(new Error(`${this.#base}: ${why}`, { cause }));
        else reject(new UnreachableError(`cannot connect to ${this.#base}: ${why}`, { cause }));
      });
      request.on("close", () => {
        clearTimeout(dialing);
        clearTimeout(deadline);
        forget();
      });
      request.end(body);
    });
  }

  /** Only a validator's answer is a verdict: a proxy may give any status, and any JSON, after it has passed the request on. */
  async #failure(response: http.IncomingMessage, path: string, epoch: number): Promise<Error> {
    const status = response.statusCode ?? 0;
    const body = await readText(response, MAX_ERROR_BYTES)
      .then((text) => JSON.parse(text) as ErrorJson | null)
      .catch(() => null);
    const writes = path === "/v1/writes";
    if (typeof body?.reason === "string" && (body.outcome || (!writes && (epoch || this.#passesForValidator(body.reason, status))))) {
      return body.reason === "wrong_log" ? new StrangerError(`${this.#base}: ${body.message}`) : new ApiError(status, body);
    }

    const message = `${this.#base} answered HTTP ${status}`;
    if (status === 413) return new ProxyLimitError(`${this.#base}: a proxy does not take a request of this size`);
    if (status >= 500 || status < 300 || status === 408 || status === 429) return new Error(message);
    return new (writes ? Error : UnreachableError)(`${message}, and not as Weir does; check the endpoint's URL and any proxy`);
  }

  /**
   * Judges an error that states no epoch. A validator gives a 503 of that kind if it has no
   * log or another one. Any other has lost its header on the way, or is a proxy's own.
   */
  #passesForValidator(reason: string, status: number): boolean {
    return status === 503 || (!this.#statesEpoch && (FINAL_REASONS[status]?.includes(reason) ?? false));
  }
}

function always(address: string): LookupFunction {
  const family = isIP(address);
  return (_name, { all }, done) => setImmediate(() => (all ? done(null, [{ address, family }]) : done(null, address, family)));
}

async function readText(response: http.IncomingMessage, maxBytes: number): Promise<string> {
  const chunks: Buffer[] = [];
  let size = 0;
  for await (const chunk of response as AsyncIterable<Buffer>) {
    size += chunk.length;
    if (size > maxBytes) throw new Error(`more than ${maxBytes} bytes`);
    chunks.push(chunk);
  }
  return Buffer.concat(chunks).toString();
}
