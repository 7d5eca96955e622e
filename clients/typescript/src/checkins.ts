// Only a write that commits carries a report that counts, and the gateways with most waiting have the
// longest pauses. So one that a rush holds back reports with no write. It is client/pace/checkins.go.

import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster.js";
import type { CheckInJson, Deadline } from "./deadline.js";
import type { Key } from "./key.js";
import { type OutboxReporter, OVERDUE_AFTER_MS, type Report } from "./outbox.js";
import type { Throttle } from "./throttle.js";

/** The parts of a gateway that a check-in needs. */
export interface Reporter {
  cluster: Cluster;
  key: Key;
  throttle: Throttle;
  outbox: OutboxReporter;
  deadline: Deadline;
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
/** How often a gateway looks for an overdue write, and how often it says again that it has one. */
const WATCH_EVERY_MS = 1000;
const REMIND_EVERY_MS = 60_000;

const outgrown = (reported: number, waiting: number) => waiting - reported >= Math.max(LEAST_GROWTH, Math.floor(reported / GROWTH_PARTS));

export class CheckIns {
  #at = 0;
  #waiting = 0;
  /** Since the outbox last drained: whether any write was counted as waiting, and whether a report was late or did not count. */
  #raised = false;
  #mayBeStale = false;
  /** The latest report that the cluster is known to have taken. */
  #held: Report = { waiting: 0, oldestMs: 0, timeUs: 0 };
  #watching = false;

  /** A duplicate's report does not count, and one that a proxy has held up can overwrite later ones. */
  committed(tookMs: number, report: Report, duplicate: boolean): void {
    this.#mayBeStale ||= duplicate || tookMs >= STALE_AFTER_MS;
    if (duplicate) return;
    this.#counted(report.waiting);
    this.#taken(report);
  }

  /** Keeps the cluster from believing that nothing waits while a write hangs. It runs for as long as calls do. */
  watch(sender: Reporter): void {
    if (!this.#watching) void this.#watch(sender);
  }

  async #watch(sender: Reporter): Promise<void> {
    this.#watching = true;
    for (let failures = 0; ; ) {
      const waitMs = Math.min(WATCH_EVERY_MS * 2 ** failures, REMIND_EVERY_MS);
      await sleep(waitMs, undefined, { ref: false });
      if (!sender.outbox.busy) break;
      const report = sender.outbox.report(sender.throttle.inFlight);
      if (!report || !this.#isNews(report, sender.outbox.emptyUs)) {
        failures = 0;
      } else if (await this.#send(sender, report, failures, Math.min(waitMs, sender.cluster.endpoints.timeoutMs))) {
        failures = 0;
        await this.sendIfDrained(sender); // the write may have ended meanwhile
      } else {
        failures++;
      }
    }
    this.#watching = false;
  }

  #isNews({ waiting, oldestMs, timeUs }: Report, emptyUs: number): boolean {
    const lastsMs = outgrown(this.#held.waiting, waiting) ? OVERDUE_AFTER_MS : REMIND_EVERY_MS;
    return waiting > 0 && oldestMs > OVERDUE_AFTER_MS && this.#held.timeUs <= Math.max(emptyUs, timeUs - 1000 * lastsMs);
  }

  #taken(report: Report): void {
    if (report.timeUs > this.#held.timeUs) this.#held = report;
  }

  /** Is for a gateway that is held back. */
  sendIfDue(sender: Reporter): void {
    if (performance.now() - this.#at < STALE_AFTER_MS) return;
    const report = sender.outbox.report(sender.throttle.inFlight);
    if (!report || !outgrown(this.#waiting, report.waiting)) return;
    this.#counted(report.waiting);
    void this.#send(sender, report);
  }

  /** Keeps the cluster from counting writes that have all committed. */
  async sendIfDrained(sender: Reporter): Promise<void> {
    const report = sender.throttle.inFlight === 0 ? sender.outbox.report(0) : undefined;
    if (report?.waiting !== 0) return;
    const due = (this.#raised && this.#mayBeStale) || this.#held.waiting > 0;
    this.#raised = this.#mayBeStale = false;
    if (due) await Promise.race([this.#send(sender, report), sleep(LAST_WAIT_MS, undefined, { ref: false })]);
  }

  #counted(waiting: number): void {
    this.#at = performance.now();
    this.#waiting = waiting;
    this.#raised ||= waiting > 0;
  }

  /** Returns whether the report was taken. The answer is no reason to leave an endpoint or to tell of a recovery. */
  async #send({ cluster, key, deadline }: Reporter, report: Report, skipped = 0, timeoutMs = PATIENCE_MS): Promise<boolean> {
    const { waiting, oldestMs, timeUs } = report;
    const { logId } = cluster;
    const numbers = Buffer.alloc(20); // the third is the source, which this client leaves zero
    numbers.writeUInt32BE(waiting, 0);
    numbers.writeUInt32BE(oldestMs, 4);
    numbers.writeBigUInt64BE(BigInt(timeUs), 12);
    const signature = key.signCheckIn(logId, numbers).toString("base64");
    const body = JSON.stringify({ gateway: key.gateway, waiting, oldest_ms: oldestMs, time_us: timeUs, signature, key_version: key.version });
    const round = [...cluster.endpoints.round()];
    try {
      deadline.hear(await round[skipped % round.length]!.endpoint.call<CheckInJson>({ path: "/v1/check-in", body, logId, timeoutMs }));
    } catch {
      return false;
    }
    this.#taken(report);
    return true;
  }
}
