// Only a write that commits carries a report that counts, and the gateways with most waiting have the
// longest pauses. So one that a rush holds back reports with no write. It is client/pace/checkins.go.

import type { Sender } from "./flight.js";

/** The least age of a report that a check-in replaces. */
const STALE_AFTER_MS = 400;
/** The count must have grown by so many writes, and by one part in so many. */
const LEAST_GROWTH = 8;
const GROWTH_PARTS = 10;
/** Ends a check-in that later reports have overtaken. */
const PATIENCE_MS = 1000;
const LATER_FROM = 2n ** 63n - 1n;
const MARK = "fffe0b0c";

export class CheckIns {
  #at = 0;
  #waiting = 0;

  /** Takes the report of a write that has just committed. */
  counted(waiting: number): void {
    this.#at = performance.now();
    this.#waiting = waiting;
  }

  /** Nobody waits for the answer, which is no reason to leave an endpoint or to tell of a recovery. */
  sendIfDue({ cluster, key, throttle, outbox }: Sender): void {
    const { logId } = cluster;
    if (!logId || performance.now() - this.#at < STALE_AFTER_MS) return;
    const report = outbox.report(throttle.inFlight);
    if (!report || report.waiting - this.#waiting < Math.max(LEAST_GROWTH, Math.floor(this.#waiting / GROWTH_PARTS))) return;
    this.counted(report.waiting);
    const hex = [report.waiting, report.oldestMs, 0].map((n) => n.toString(16).padStart(8, "0")).join("") + MARK;
    const id = hex.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
    const signature = key.signLookup(logId, id, LATER_FROM).toString("base64");
    // JSON.stringify has no number so large.
    const body = `{"later_from":${LATER_FROM},${JSON.stringify({ gateway: key.gateway, id, signature, key_version: key.version }).slice(1)}`;
    cluster.ring.round()[0]!.endpoint.call({ path: "/v1/lookup/own", body, logId, timeoutMs: PATIENCE_MS }).catch(() => {});
  }
}
