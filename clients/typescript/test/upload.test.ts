import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Entry, MAX_PAYLOAD_BYTES } from "../src/index.js";
import { commitAll, connect } from "./fake.js";

test("a large write outlasts the timeout at a validator that answers other requests", async (t) => {
  const { gateway } = await connect(t, (...request) => sleep(3000).then(() => commitAll(...request)), { timeoutMs: 2000 });
  const entry = new Entry(Buffer.alloc(MAX_PAYLOAD_BYTES));
  await gateway.tryWrite(entry);
  assert.equal(entry.result.outcome, "committed");
});
