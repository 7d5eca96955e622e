import assert from "node:assert/strict";
import { test } from "node:test";
import { Entry, newId } from "../src/index.js";

test("an ID is a UUIDv7 that starts with the time", () => {
  const before = Date.now();
  const id = newId();
  assert.match(id, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
  const ms = parseInt(id.slice(0, 13).replace("-", ""), 16);
  assert.ok(before <= ms && ms <= Date.now(), `${ms} is not now`);
});

test("IDs rise while the clock stands still or steps back", (t) => {
  let last = newId();
  const past = Date.now() - 60_000;
  t.mock.method(Date, "now", () => past);
  for (let i = 0; i < 10_000; i++) {
    const id = newId();
    assert.ok(id > last && id[14] === "7", `${id} after ${last}`);
    last = id;
  }
});

test("an entry takes an upper-case ID, and refuses what is no UUID", () => {
  const id = newId();
  assert.equal(new Entry("", { id: id.toUpperCase() }).id, id);
  assert.throws(() => new Entry("", { id: "transfer-17" }), /"transfer-17" is not a UUID/);
});

test("a payload is only the bytes of its view", () => {
  assert.deepEqual([...new Entry(Uint8Array.of(1, 2, 3, 4).subarray(1, 3)).payload], [2, 3]);
});

test("a text that UTF-8 cannot hold is not changed to fit", () => {
  assert.throws(() => new Entry("a\ud83db"), /lone surrogate/);
  assert.equal(new Entry("\ud83d\ude00").payload.length, 4);
});

test("a payload or legs of another type are named", () => {
  for (const wrong of [5, null, { amount: 5 }] as never[]) {
    assert.throws(() => new Entry(wrong), /a payload or a leg must be a string or bytes/);
    assert.throws(() => new Entry("debit", { legs: [wrong] }), /a payload or a leg must be a string or bytes/);
  }
  for (const legs of ["credit", Buffer.from("credit")] as never[]) assert.throws(() => new Entry("debit", { legs }), /legs must be an array/);
});
