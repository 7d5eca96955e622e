import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, cursorAt, endAt, recordAt } from "./fake.js";

const leaseAt = (position: number) => ({ consumer: "books", shard: 0, shards: 1, epoch: 1, fence: 9, cursor: cursorAt(position) });
const block = (ms: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

test("a synchronous worker renews its lease throughout a backlog", async (t) => {
  const records = Array.from({ length: 300 }, (_, i) => recordAt(i + 1));
  const applied: number[] = [];
  const savedAt = [0];
  const { client } = await connect(t, ({ url }, response) => {
    if (url.pathname.endsWith("/save")) savedAt.push(applied.length);
    if (url.pathname.startsWith("/v1/consumers")) return leaseAt(0);
    response.write([...records, endAt(301, 300)].map((line) => `${JSON.stringify(line)}\n`).join(""));
  });
  const done = new Error("done");
  const consuming = client.consume({
    consumer: "books",
    shard: 0,
    async apply(page) {
      await sleep(2);
      block(20 * page.records.filter((record) => record.position > 3).length); // the first say nothing of the rest
      applied.push(...page.records.map((record) => record.position));
      assert.equal(page.cursor, cursorAt(applied.length));
      if (applied.length >= records.length) throw done;
    },
  });
  await assert.rejects(consuming, done);
  assert.deepEqual(applied, records.map((record) => record.position));
  const mostUnsaved = Math.max(...savedAt.slice(1).map((count, i) => count - savedAt[i]!));
  assert.ok(mostUnsaved <= 110, `it saved after ${savedAt} records, at 50 a second`);
});

test("a worker whose successor has let a trim pass it stands by", async (t) => {
  const stop = new AbortController();
  let claims = 0;
  const { client } = await connect(t, ({ url }, response) => {
    if (url.pathname.endsWith("/claim") && ++claims === 1) return leaseAt(0);
    if (claims > 2) stop.abort(new Error("standing by"));
    response.statusCode = claims > 1 ? 409 : 410;
    return { reason: claims > 1 ? "shard_held" : "trimmed" };
  });
  await assert.rejects(client.consume({ consumer: "books", shard: 0, apply() {} }, { signal: stop.signal }), /standing by/);
});

test("a worker that is behind a trim ends", async (t) => {
  const { client } = await connect(t, (_, response) => {
    response.statusCode = 410;
    return { reason: "trimmed" };
  });
  await assert.rejects(client.consume({ consumer: "books", shard: 0, apply() {} }), { reason: "trimmed" });
});
