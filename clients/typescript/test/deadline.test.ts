import assert from "node:assert/strict";
import { test } from "node:test";
import { Deadline } from "../src/deadline.js";
import { awaitTurn, type Outgoing, type Sender } from "../src/flight.js";
import { deriveId, Entry } from "../src/index.js";
import { Throttle } from "../src/throttle.js";

/** Has some calls wait for a pace, and gives the order in which they may send. Each has a payment of an age in seconds. */
async function turns(deadlineMs: number, calls: Record<string, { age: number; insists?: true; givesUp?: true }>): Promise<string[]> {
  const [throttle, deadline, now] = [new Throttle(10_000, () => {}), new Deadline(), Date.now()];
  if (deadlineMs > 0) deadline.hear({ deadline: { ms: deadlineMs, overdue_before: new Date(now - deadlineMs).toISOString() } });
  throttle.try([1]);
  throttle.answer([{ outcome: "refused", reason: "over_share", retryAfterMs: 200, pace: 100 }]);

  const order: string[] = [];
  const giveUp = new AbortController();
  const waiting = Object.entries(calls).map(async ([name, { age, insists, givesUp }]) => {
    const first = { entry: new Entry("pay", { id: deriveId(name, new Date(now - 1000 * age)) }), insists } as Outgoing;
    const turn = awaitTurn({ throttle, deadline } as Sender, first, [1], Infinity, givesUp && giveUp.signal);
    if (givesUp) return assert.rejects(turn);
    throttle.land((await turn)!, 1, true);
    order.push(name);
    throttle.answer([{ outcome: "committed", position: order.length, pace: 100 }]);
  });
  giveUp.abort();
  await Promise.all(waiting);
  return order;
}

const calls = {
  middle: { age: 5 },
  oldest: { age: 8 },
  gone: { age: 3, givesUp: true },
  newest: { age: 1 },
  twin: { age: 5 },
  judged: { age: 60, insists: true },
} as const;

test("with a deadline, the newest payment goes first, behind those that only the log can judge", async () => {
  assert.deepEqual(await turns(10_000, calls), ["judged", "newest", "middle", "twin", "oldest"]);
});

test("with no deadline, calls go in the order that they came", async () => {
  assert.deepEqual(await turns(0, calls), ["middle", "oldest", "newest", "twin", "judged"]);
});
