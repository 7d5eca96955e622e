import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, cursorAt, endAt, recordAt, type Script } from "./fake.js";

const lines = (...values: unknown[]) => values.map((value) => `${JSON.stringify(value)}\n`).join("");

test("a filtered page may skip positions, and its records have a time or null", async (t) => {
  const records = [{ ...recordAt(3), time: null }, { ...recordAt(9), time: "2030-01-31T17:00:00.250Z" }];
  const { client, seen } = await connect(t, () => ({ records, ...endAt(20, 30), undated: 2 }));
  const page = await client.read({ since: new Date("2030-01-01"), createdUntil: new Date("2030-02-01"), gateway: "shop", countUndated: true });
  assert.deepEqual(page.records.map((record) => record.time), [null, new Date("2030-01-31T17:00:00.250Z")]);
  assert.deepEqual([page.next, page.undated], [20, 2]);
  assert.deepEqual(Object.fromEntries(seen[0]!.url.searchParams), {
    since: "2030-01-01T00:00:00.000Z",
    created_until: "2030-02-01T00:00:00.000Z",
    undated: "count",
    gateway: "shop",
  });
});

test("a bad filter is turned down before it is sent", async (t) => {
  const { client } = await connect(t, () => ({}));
  await assert.rejects(client.read({ gateway: "" }), TypeError);
  await assert.rejects(client.read({ since: new Date("January") }), RangeError);
  await assert.rejects(client.read({ since: new Date(5), until: new Date(5) }), RangeError);
});

test("a filtered tail resumes where it had looked", async (t) => {
  const { client, seen } = await connect(t, (_, response) => {
    if (seen.length === 1) response.end(lines(recordAt(7), endAt(500, 900)));
    else if (seen.length === 2) response.writeHead(502).end();
    else response.write(lines(endAt(500, 900), recordAt(800), { ...endAt(801, 900), undated: 2 }));
  });
  const pages = [];
  for await (const { records, next, last, undated } of client.tailFiltered({ gateway: "shop", countUndated: true })) {
    if (pages.push(`${records.length} ${next} ${last} ${undated}`) === 2) break;
  }
  assert.deepEqual(pages, ["1 500 900 0", "1 801 900 2"]);
  assert.deepEqual(seen.map(({ url }) => url.searchParams.get("cursor")), [null, cursorAt(499), cursorAt(499)]);
});

test("a filtered tail waits for a page that keeps arriving", async (t) => {
  const trickle: Script = async (_, response) => {
    for (let at = 1; at < 1500; at += 100) {
      response.write(lines(...Array.from({ length: 100 }, (_, i) => recordAt(at + i))));
      await sleep(200);
    }
    response.write(lines(endAt(1501, 1500)));
  };
  const { client } = await connect(t, trickle, { timeoutMs: 2000 });
  for await (const page of client.tailFiltered({ gateway: "shop" }, { signal: AbortSignal.timeout(15_000) })) {
    assert.equal(page.records.length, 1500);
    break;
  }
});
