import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Fitness, Nearest } from "../src/nearest.js";

class Server {
  constructor(readonly url: string) {}
  at(): Server {
    return this;
  }
  close(): void {}
}

test("one slow endpoint at a time is spared, for longer each time", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const servers = [1, 2, 3].map((n) => new Server(`http://127.0.0.${n}`));
  const set = new Nearest(servers, { probe: async () => Fitness.Fit, timeoutMs: 10_000, onFailure: () => {} });
  t.after(() => set.close());
  await set.ready(undefined);
  await setImmediate();
  const turnOf = (n: number) => [...set.round()].find(({ endpoint }) => endpoint === servers[n])!;
  const used = () => [...new Set(Array.from({ length: 6 }, () => servers.indexOf(set.round(true).next().value!.endpoint)))].sort();

  assert.deepEqual(used(), [0, 1, 2]);
  for (const restMs of [1000, 2000, 4000]) {
    turnOf(1).avoid();
    now += restMs - 1;
    assert.deepEqual(used(), [0, 2]);
    assert.ok(turnOf(1).outranked());
    now++;
    assert.deepEqual(used(), [0, 1, 2]);
  }
  turnOf(1).avoid();
  turnOf(2).avoid();
  assert.deepEqual(used(), [0, 2]);
  now += 1000;
  turnOf(2).avoid();
  assert.deepEqual(used(), [0, 1]);
});
