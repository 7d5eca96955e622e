import assert from "node:assert/strict";
import { test } from "node:test";
import type { Result } from "../src/api.js";
import { Pacer } from "../src/pacer.js";

const OUTBOX = 1_000_000;
const refusal = (retryAfterMs: number, pace = 0): Result => ({ outcome: "refused", retryAfterMs, pace });
const commit = (pace = 0): Result => ({ outcome: "committed", pace });
const take = (pacer: Pacer, now: number) => pacer.take(now, OUTBOX, 0.5);

/** A gateway whose writes were all refused at time zero. */
function refused(result: Result, writes = 1): Pacer {
  const pacer = new Pacer();
  for (let n = pacer.take(0, writes, 0.5); n > 0; n--) pacer.answer(0, result, 0.5);
  return pacer;
}

test("a pace on an acknowledgement does not slow a free gateway", () => {
  const pacer = new Pacer();
  pacer.take(0, 1, 0.5);
  pacer.answer(1, commit(2), 0.5);
  assert.equal(take(pacer, 1), OUTBOX);
});

test("concurrent refusals make one pause, and one write follows it", () => {
  const pacer = refused(refusal(100, 10), 50);
  assert.deepEqual([99, 100, 100].map((now) => take(pacer, now)), [0, 1, 0]);
});

test("it keeps the pace with late timers and no answers", () => {
  for (const pace of [4, 300, 1001, 50_000]) {
    const pacer = refused(refusal(1, pace));
    let sent = 0;
    let now = 1;
    for (let i = 0; i < 5000; i++) {
      const n = pacer.take(now, OUTBOX, (i * 0.618) % 1);
      assert.ok(n >= 1 && n <= Math.ceil(pace / 125), `a group of ${n} at pace ${pace}`);
      sent += n;
      if (pacer.next() > now) now = pacer.next() + 1;
    }
    const rate = (1000 * sent) / now;
    assert.ok(Math.abs(rate / pace - 1) < 0.02, `sent ${rate} a second at pace ${pace}`);
  }
});

test("a new pace changes the wait under way", () => {
  for (const [pace, due] of [[0.5, 2010], [8, 135], [0, 10]]) {
    const pacer = refused(refusal(10, 1));
    take(pacer, 10);
    pacer.answer(20, commit(pace), 0.5);
    assert.equal(pacer.next(), due);
  }
});

test("without a pace an outbox ramps up", () => {
  const pacer = refused(refusal(10));
  let previous = 0;
  for (let now = 10; now <= 800; now += 10) {
    const n = take(pacer, now);
    assert.ok(n > previous && n <= Math.max(2 * previous, 1), `${n} writes after ${previous}`);
    for (let i = 0; i < n; i++) pacer.answer(now, commit(), 0.5);
    previous = n;
  }
  assert.ok(previous >= 1000, `only ${previous} in flight after 80 round trips`);
});

test("a ramp resumes from three quarters of what was in flight", () => {
  const pacer = refused(refusal(10), 1000);
  assert.equal(take(pacer, 10), 1);
  pacer.answer(15, commit(), 0.5);
  assert.equal(take(pacer, 15), 750);
});

test("a lost probe does not stop the gateway", () => {
  const pacer = refused(refusal(10));
  assert.deepEqual([10, 1009, 1010].map((now) => take(pacer, now)), [1, 0, 1]);
});

test("failures without a hint back off briefly", () => {
  const pacer = new Pacer();
  let now = 0;
  for (const wait of [25, 50, 100, 200, 400, 400]) {
    pacer.take(now, 1, 0.5);
    pacer.answer(now, { outcome: "unknown" }, 0);
    assert.equal(pacer.next() - now, wait);
    now += wait;
  }
});

test("probes that time out back off longer", () => {
  const pacer = new Pacer();
  let now = 0;
  for (const wait of [25, 500, 1000, 2000, 2000]) {
    pacer.take(now, 1, 0.5);
    now += 500;
    pacer.answer(now, { outcome: "unknown" }, 0);
    assert.equal(pacer.next() - now, wait);
    now += wait;
  }
});

test("a pace is dropped once a probe goes unanswered", () => {
  const pacer = refused(refusal(1, 500));
  assert.equal(take(pacer, 1), 1);
  pacer.answer(1000, { outcome: "unknown" }, 0);
  const now = pacer.next();
  assert.equal(take(pacer, now), 1);
  assert.equal(take(pacer, now + 500), 0);
});

test("being idle ends pacing but not a pause", () => {
  const pacer = refused(refusal(100, 1));
  pacer.idle(50);
  assert.equal(take(pacer, 50), 0);
  pacer.idle(100);
  assert.equal(take(pacer, 100), OUTBOX);
});

test("absurd hints are held to limits", () => {
  const pacer = refused(refusal(Number.MAX_SAFE_INTEGER, 1e-300));
  assert.deepEqual([60_000, 161_000].map((now) => take(pacer, now)), [1, 1]);
});

test("no pace silences a gateway for long", () => {
  const pacer = refused(refusal(10, 0.003));
  take(pacer, 10);
  pacer.answer(20, commit(0.003), 0.5);
  assert.deepEqual([9000, 11_000].map((now) => take(pacer, now)), [0, 1]);
});

test("a large write's pace is not charged for its whole group", () => {
  const pacer = refused(refusal(10, 25_000));
  take(pacer, 10);
  pacer.answer(20, commit(25_000), 0.5);
  assert.equal(take(pacer, 20), 200);
  for (let i = 0; i < 199; i++) pacer.answer(30, commit(25_000), 0.5);
  pacer.answer(30, commit(10), 0.5);
  assert.deepEqual([110, 220].map((now) => take(pacer, now)), [0, 1]);
});

const cutOff: Result = { ...refusal(150), scope: "validator" };

test("one validator's refusals do not pause the gateway", () => {
  const pacer = new Pacer();
  for (let i = 0; i < 100; i++) {
    pacer.take(0, 2, 0.5);
    pacer.answer(0, cutOff, 0.5);
    pacer.answer(0, commit(), 0.5);
  }
  assert.equal(take(pacer, 0), OUTBOX);
});

test("every validator's refusals do", () => {
  const pacer = new Pacer();
  let attempts = 0;
  for (; attempts < 100 && pacer.take(0, 1, 0.5) === 1; attempts++) pacer.answer(0, cutOff, 0.5);
  assert.deepEqual([attempts, pacer.next()], [4, 150]);
});
