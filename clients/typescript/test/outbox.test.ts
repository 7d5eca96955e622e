import assert from "node:assert/strict";
import { createPublicKey, verify } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Entry } from "../src/index.js";
import { commitAll, connect, key, LOG_ID, type Seen } from "./fake.js";

const entries = (count: number) => Array.from({ length: count }, () => new Entry("x"));
const waiting = ({ headers }: Seen) => Number(/^waiting=(\d+), oldest_ms=\d+, time_us=\d{16}$/.exec(String(headers["weir-outbox"]))?.[1]);

for (const method of ["write", "writeOrdered"] as const) {
  test(`${method} reports the entries that have yet to leave`, async (t) => {
    const { gateway, seen } = await connect(t, commitAll);
    await gateway[method](entries(200));
    await gateway[method](entries(1));
    assert.deepEqual(seen.map(waiting).sort((a, b) => b - a), [136, 72, 8, 0, 0]);
  });
}

test("a program's own outbox is reported, and cannot cost a write", async (t) => {
  const { gateway, seen } = await connect(t, commitAll);
  for (const measure of [
    () => ({ uncommitted: 5000, oldestMs: 1234.5 }),
    () => ({ uncommitted: Infinity, oldestMs: NaN }),
    () => assert.fail("the database is closed"),
  ]) {
    gateway.reportOutbox(measure);
    await gateway.write(entries(2));
  }
  assert.deepEqual(
    seen.map(({ headers }) => (headers["weir-outbox"] as string | undefined)?.replace(/, time_us=.*/, "")),
    ["waiting=4998, oldest_ms=1234", "waiting=4294967295, oldest_ms=0", undefined],
  );
});

test("a gateway that a rush pauses reports its growing outbox", async (t) => {
  let refused = false;
  const { gateway, checkIns } = await connect(t, (request, response) => {
    if (refused) return commitAll(request, response);
    refused = true;
    return { results: [{ outcome: "refused", reason: "over_share", retry_after_ms: 1500, pace: 2 }] };
  });
  gateway.reportOutbox(() => ({ uncommitted: refused ? 300 : 1, oldestMs: 16 }));
  await gateway.write(entries(1));
  assert.equal(checkIns.length, 1);
  assert.match(checkIns[0]!, /^\{"gateway":"shop","waiting":300,"oldest_ms":16,"time_us":\d{16},/);

  const { time_us: timeUs, signature } = JSON.parse(checkIns[0]!);
  const hex = `${LOG_ID.replaceAll("-", "")}0473686f700000012c0000001000000000${timeUs.toString(16).padStart(16, "0")}`;
  const signed = Buffer.concat([Buffer.from("weir-check-in-v1\0"), Buffer.from(hex, "hex")]);
  const publicKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.publicKey().toString("base64url") } });
  assert.ok(verify(null, signed, publicKey, Buffer.from(signature, "base64")));
});

for (const duplicate of [true, false]) {
  test(`a gateway that has drained ${duplicate ? "says so if its last report did not count" : "as usual sends nothing more"}`, { timeout: 20_000 }, async (t) => {
    const { gateway, checkIns } = await connect(t, ({ writes }) => ({
      results: writes.map((_, i) => ({ outcome: "committed", position: i + 1, duplicate: duplicate && writes.length === 1 })),
    }));
    t.mock.method(performance, "now", () => 0); // no request is late, however busy the machine
    await gateway.write(entries(65));
    while (duplicate && checkIns.length === 0) await sleep(10, undefined, { signal: t.signal });
    assert.deepEqual(
      checkIns.map((body) => JSON.parse(body).waiting),
      duplicate ? [0] : [],
    );
  });
}

test("a write that hangs is reported as waiting until it ends", { timeout: 30_000 }, async (t) => {
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  const { gateway, checkIns, seen } = await connect(t, async (request, response) => {
    if (request.writes.length === 2) await released;
    return commitAll(request, response);
  }, { timeoutMs: 60_000 });
  const hung = gateway.write(entries(2), { signal: t.signal });
  while (checkIns.length === 0) await sleep(10, undefined, { signal: t.signal });
  await gateway.write(entries(1));
  release();
  await hung;
  while (checkIns.length === 1) await sleep(10, undefined, { signal: t.signal });
  assert.deepEqual(seen.map(waiting), [0, 1]);
  assert.deepEqual(checkIns.slice(0, 2).map((body) => JSON.parse(body).waiting), [1, 0]);
});

test("an outbox that grows while no write is taken is reported again within the minute", { timeout: 50_000 }, async (t) => {
  const { gateway, checkIns } = await connect(t, (request, response) =>
    checkIns.length < 2 ? { results: [{ outcome: "refused", reason: "no_space", retry_after_ms: 200 }] } : commitAll(request, response),
  );
  gateway.reportOutbox(() => ({ uncommitted: 100 + 100 * checkIns.length, oldestMs: 6000 }));
  await gateway.write(entries(1), { signal: t.signal });
  const [first, second] = checkIns.map((body) => JSON.parse(body).waiting as number);
  assert.ok(second! > first! + 90, `it reported ${first} and then ${second}`);
});
