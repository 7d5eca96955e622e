// Only a write that commits carries a report that counts, and the gateways with most waiting have the
// longest pauses. So one that a rush holds back reports with no write. It is client/pace/checkins.go.

import { setTimeout as sleep } from "node:timers/promises";
import type { Sender } from "./flight.js";

/** The least age of a report that a check-in replaces. */
const STALE_AFTER_MS = 400;
/** The count must have grown by so many writes, and by one part in so many. */
const LEAST_GROWTH = 8;
const GROWTH_PARTS = 10;
/** Ends a check-in that later reports have overtaken. */
const PATIENCE_MS = 1000;
/** How long a call waits for the check-in that follows it, since the program may then exit. */
const LAST_WAIT_MS = 250;
const LATER_FROM = 2n ** 63n - 1n;
const MARK = "fffe0b0c";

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
  sendIfDue(sender: Sender): void {
    if (performance.now() - this.#at < STALE_AFTER_MS) return;
    const report = sender.outbox.report(sender.throttle.inFlight);
    if (!report || report.waiting - this.#waiting < Math.max(LEAST_GROWTH, Math.floor(this.#waiting / GROWTH_PARTS))) return;
    this.#counted(report.waiting);
    void this.#send(sender, report);
  }

  /** Keeps the cluster from counting writes that have all committed. */
  async sendIfDrained(sender: Sender): Promise<void> {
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
  async #send({ cluster, key }: Sender, report: { waiting: number; oldestMs: number }): Promise<void> {
    const { logId } = cluster;
    if (!logId) return;
    const hex = [report.waiting, report.oldestMs, 0].map((n) => n.toString(16).padStart(8, "0")).join("") + MARK;
    const id = hex.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
    const signature = key.signLookup(logId, id, LATER_FROM).toString("base64");
    // JSON.stringify has no number so large.
    const body = `{"later_from":${LATER_FROM},${JSON.stringify({ gateway: key.gateway, id, signature, key_version: key.version }).slice(1)}`;
    await cluster.ring.round()[0]!.endpoint.call({ path: "/v1/lookup/own", body, logId, timeoutMs: PATIENCE_MS }).catch(() => {});
  }
}
