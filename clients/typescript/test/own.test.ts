import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Key } from "../src/index.js";
import { connect, endAt, recordAt } from "./fake.js";

const vector = JSON.parse(readFileSync(new URL("../../../../api/testdata/pass-vector.json", import.meta.url), "utf8"));
const key = Key.fromSecret(Buffer.from(vector.secret_hex, "hex"), { gateway: vector.gateway });

test("a pass is signed as the vector says", () => {
  assert.equal(key.pass(vector.log_id, new Date(vector.expires * 1000 + 999)), vector.bearer);
});

test("a gateway pages and follows its own records with a pass, also after one has run out", async (t) => {
  const { client, seen } = await connect(t, (_, response) => {
    const lines = (...values: unknown[]) => values.map((value) => `${JSON.stringify(value)}\n`).join("");
    if (seen.length === 1) return { records: [recordAt(3)], ...endAt(9, 8) };
    if (seen.length === 2) response.end(lines(recordAt(12), endAt(13, 12), { error: { reason: "timed_out", message: "the pass has expired" } }));
    else response.write(lines(recordAt(40), endAt(41, 40)));
    return undefined;
  });
  const gateway = client.gateway(key);
  const { records, cursor } = await gateway.read();
  for await (const page of gateway.follow({ cursor })) if (records.push(...page.records) === 3) break;
  assert.deepEqual(records.map(({ position }) => position), [3, 12, 40]);
  for (const { url, headers } of seen) {
    assert.equal(url.searchParams.get("gateway"), "shop.17");
    const [, expires] = /^Bearer weir-pass\.1\.(\d+)\.[\w-]{86}\.shop\.17$/.exec(headers.authorization ?? "") ?? [];
    const minutes = (Number(expires) * 1000 - Date.now()) / 60_000;
    assert.ok(minutes > 20 && minutes <= 35, headers.authorization);
  }
});

test("a bare cursor, position or ID is not taken for a query or a list", async (t) => {
  const { client, seen } = await connect(t, () => ({ records: [], ...endAt(1, 0) }));
  const gateway = client.gateway(key);
  for (const bare of ["3.1.1.00", 3] as never[]) {
    for (const reader of [client, gateway]) await assert.rejects(reader.read(bare), /such as \{ cursor \}/);
    assert.throws(() => gateway.follow(bare), /such as \{ cursor \}/);
    assert.throws(() => client.tailFiltered(bare), /such as \{ cursor \}/);
  }
  await assert.rejects(gateway.expire(vector.log_id), /a list of IDs/);
  assert.equal(seen.length, 0);
});
