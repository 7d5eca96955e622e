// Renews workers' leases from a thread while the event loop is held, since nobody can know how long a call will take.

import type { ConnectionOptions } from "node:tls";
import { Worker as Thread } from "node:worker_threads";
import type { Lease } from "./consume.js";

const EVERY_MS = 500;
/** After this, the process is taken to hang, and standbys get its shards. */
const LONGEST_MS = 10 * 60_000;

/** A save, and the places that may be sent it. */
export interface Renewal {
  routes: { url: string; tls: ConnectionOptions }[];
  headers: Record<string, string>;
  save: Omit<Lease, "shards">;
}

// This is text that imports only from Node, so that it survives any bundler.
const THREAD = `
const { parentPort, workerData: beats } = require("node:worker_threads");
const leases = new Map();
parentPort.on("message", ({ id, renewal, reached, heard }) => (renewal ? leases.set(id, { ...renewal, reached, heard, turn: 0, answered: true }) : leases.delete(id)));

function renew(lease) {
  if (!lease.answered) lease.turn++;
  lease.answered = false;
  const { url, tls } = lease.routes[lease.turn % lease.routes.length];
  const options = { ...tls, method: "POST", headers: lease.headers, signal: AbortSignal.timeout(${10 * EVERY_MS}) };
  const request = require(/^https/i.test(url) ? "node:https" : "node:http").request(url, options, (response) => {
    lease.answered ||= response.statusCode === 200;
    if (response.statusCode === 200) Atomics.store(lease.heard, 0, process.hrtime.bigint());
    response.on("error", () => {}).resume();
  });
  const cursor = lease.save.cursor.replace(/^[0-9]+/, String(Atomics.load(lease.reached, 0)));
  request.on("error", () => {}).end(JSON.stringify({ ...lease.save, cursor }));
}

let [seen, heldMs] = [0, 0];
setInterval(() => {
  const beat = Atomics.load(beats, 0);
  [seen, heldMs] = [beat, beat === seen ? heldMs + ${EVERY_MS} : 0];
  if (heldMs > 0 && heldMs < ${LONGEST_MS}) leases.forEach(renew);
}, ${EVERY_MS});
`;

const beats = new Int32Array(new SharedArrayBuffer(4));
/** One serves all of the process's workers, since they share the event loop. It is null once it has failed. */
let thread: Thread | null | undefined;
let lastId = 0;
let warned = false;

function startThread(): Thread | null {
  try {
    const started = new Thread(THREAD, { eval: true, execArgv: [], workerData: beats });
    started.on("error", () => (thread = null)).unref();
    return started;
  } catch {
    return null; // Node's permissions forbid it
  }
}

/** Keeps one lease. */
export class StandIn {
  readonly #id = ++lastId;
  readonly #beating = setInterval(() => Atomics.add(beats, 0, 1), EVERY_MS / 4);
  /** The position to save. The thread shares it, so that it follows a call record by record. */
  readonly #reached = new BigInt64Array(new SharedArrayBuffer(8));
  /** When the thread last got an answer, by a clock that all threads share. */
  readonly #heard = new BigInt64Array(new SharedArrayBuffer(8));
  #told = false;

  /** How long ago a save of the thread's was answered. */
  get silentMs(): number {
    return Number(process.hrtime.bigint() - Atomics.load(this.#heard, 0)) / 1e6;
  }

  /** Is false if there is no thread, or the TLS options hold something that cannot be passed to it, such as a function. */
  get ready(): boolean {
    return this.#told && thread !== null;
  }

  /** Replaces the save that it repeats. */
  repeat(renewal: Renewal): void {
    this.reach(Number.parseInt(renewal.save.cursor));
    if (thread === undefined) thread = startThread();
    try {
      this.#told = renewal.routes.length > 0 && !renewal.routes.some(({ tls }) => tls.secureContext);
      if (this.#told) thread?.postMessage({ id: this.#id, renewal, reached: this.#reached, heard: this.#heard });
    } catch {
      this.#told = false;
    }
    if (!this.ready && !warned) {
      warned = true;
      process.emitWarning("Weir's workers get one record a call, since no thread can renew their leases; allow threads, and put no function or secureContext in tls");
    }
  }

  reach(position: number): void {
    Atomics.store(this.#reached, 0, BigInt(position));
  }

  end(): void {
    clearInterval(this.#beating);
    thread?.postMessage({ id: this.#id });
  }
}
