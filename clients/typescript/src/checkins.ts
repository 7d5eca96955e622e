// Only a write that commits carries a report that counts, and the gateways with most waiting have the
// longest pauses. So one that a rush holds back reports with no write. It is client/pace/checkins.go.

import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster.js";
import type { Key } from "./key.js";
import type { OutboxReporter, Report } from "./outbox.js";
import type { Throttle } from "./throttle.js";

/** The parts of a gateway that a check-in needs. */
export interface Reporter {
  cluster: Cluster;
  key: Key;
  throttle: Throttle;
  outbox: OutboxReporter;
}

/** The least age of a report that a check-in replaces. */
const STALE_AFTER_MS = 400;
/** The count must have grown by so many writes, and by one part in so many. */
const LEAST_GROWTH = 8;
const GROWTH_PARTS = 10;
/** Ends a check-in that later reports have overtaken. */
const PATIENCE_MS = 1000;
/** How long a call waits for the check-in that follows it, since the program may then exit. */
const LAST_WAIT_MS = 250;

export class CheckIns {
  #at = 0;
  #waiting = 0;
  /** Since the outbox last drained: whether any write was counted as waiting, and whether a report was late or did not count. */
  #raised = false;
  #doubted = false;

  /** A duplicate's report does not count, and one that a proxy has held up can overwrite later ones. */
  committed(tookMs: number, waiting: number, duplicate: boolean): void {
    this.#doubted ||= duplicate || tookMs >= STALE_AFTER_MS;
    if (!duplicate) this.#counted(waiting);
  }

  /** Is for a gateway that is held back. */
  sendIfDue(sender: Reporter): void {
    if (performance.now() - this.#at < STALE_AFTER_MS) return;
    const report = sender.outbox.report(sender.throttle.inFlight);
    if (!report || report.waiting - this.#waiting < Math.max(LEAST_GROWTH, Math.floor(this.#waiting / GROWTH_PARTS))) return;
    this.#counted(report.waiting);
    void this.#send(sender, report);
  }

  /** Keeps the cluster from counting writes that have all committed. */
  async sendIfDrained(sender: Reporter): Promise<void> {
    const report = sender.throttle.inFlight === 0 ? sender.outbox.report(0) : undefined;
    if (report?.waiting !== 0) return;
    const due = this.#raised && this.#doubted;
    this.#raised = this.#doubted = false;
    if (due) await Promise.race([this.#send(sender, report), sleep(LAST_WAIT_MS, undefined, { ref: false })]);
  }

  #counted(waiting: number): void {
    this.#at = performance.now();
    this.#waiting = waiting;
    this.#raised ||= waiting > 0;
  }

  /** Ignores the answer, which is no reason to leave an endpoint or to tell of a recovery. */
  async #send({ cluster, key }: Reporter, { waiting, oldestMs, timeUs }: Report): Promise<void> {
    const { logId } = cluster;
    const numbers = Buffer.alloc(20); // the third is the source, which this client leaves zero
    numbers.writeUInt32BE(waiting, 0);
    numbers.writeUInt32BE(oldestMs, 4);
    numbers.writeBigUInt64BE(BigInt(timeUs), 12);
    const signature = key.signCheckIn(logId, numbers).toString("base64");
    const body = JSON.stringify({ gateway: key.gateway, waiting, oldest_ms: oldestMs, time_us: timeUs, signature, key_version: key.version });
    await cluster.ring.round()[0]!.endpoint.call({ path: "/v1/check-in", body, logId, timeoutMs: PATIENCE_MS }).catch(() => {});
  }
}
