import assert from "node:assert/strict";
import { test } from "node:test";
import { toRecord } from "../src/api.js";
import { Entry, Key, MAX_PAYLOAD_BYTES, newId, verifyRecord } from "../src/index.js";
import { commitAll, connect, key, LOG_ID, type Seen } from "./fake.js";

const mixed = (length: number) =>
  Array.from({ length }, (_, i) => (i % 7 === 0 ? Entry.void(newId()) : new Entry(Buffer.alloc(i % 100 === 1 ? MAX_PAYLOAD_BYTES : i % 5, i))));

function assertSigned(seen: Seen[], entries: Entry[]): void {
  const writes = seen.flatMap(({ writes }) => writes);
  assert.deepEqual(writes.map(({ id }) => id).sort(), entries.map(({ id }) => id));
  for (const write of writes) assert.ok(verifyRecord(toRecord({ ...write, position: 1 }, 1), LOG_ID, key.publicKey()), write.id);
}

for (const verb of ["write", "writeOrdered"] as const) {
  test(`${verb} signs many entries off the main thread`, async (t) => {
    const inPool = t.mock.method(Key.prototype, "signInPool");
    const { gateway, seen } = await connect(t, commitAll);
    const entries = mixed(200);
    await gateway[verb](entries);
    assertSigned(seen, entries);
    assert.equal(inPool.mock.callCount(), entries.length);
  });
}

// It comes last, since it leaves the pool full.
test("a pool that never answers gets a bounded number of entries, and stops no write", async (t) => {
  const inPool = t.mock.method(Key.prototype, "signInPool", () => {});
  const { gateway, seen } = await connect(t, commitAll);
  const entries = mixed(1200);
  await gateway.write(entries);
  assertSigned(seen, entries);
  assert.ok(inPool.mock.callCount() <= 1024);
});
