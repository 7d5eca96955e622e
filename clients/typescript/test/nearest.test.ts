import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Entry } from "../src/index.js";
import { key, LOG_ID } from "./fake.js";

/** No test waits so long, so only the finding that a validator is silent can end a request. */
const timeoutMs = 600_000;

async function validator(t: TestContext, tripMs: number) {
  const state = { hung: false, writes: 0, port: 0 };
  const server = http.createServer(async (request, response) => {
    const body = await text(request).catch(() => "");
    await sleep(tripMs);
    while (state.hung && !t.signal.aborted) await sleep(10);
    const writes: unknown[] | undefined = body ? JSON.parse(body).writes : undefined;
    state.writes += writes?.length ?? 0;
    const results = writes?.map(() => ({ outcome: "committed", position: 1 }));
    response.setHeader("Weir-Epoch", 1).end(JSON.stringify({ results, log_id: LOG_ID, epoch: 1, signatures: "ed25519" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return Object.assign(state, { port: (server.address() as AddressInfo).port });
}

function writer(t: TestContext, ...endpoints: string[]) {
  const client = new Client({ endpoints, logId: LOG_ID, timeoutMs });
  t.after(() => client.close());
  const gateway = client.gateway(key);
  return () => gateway.write(new Entry("x"), { signal: t.signal });
}

test("writes stay near, leave two hung validators together, and come back", { timeout: 30_000 }, async (t) => {
  const [a, b, far] = [await validator(t, 0), await validator(t, 0), await validator(t, 200)];
  const write = writer(t, ...[far, a, b].map(({ port }) => `http://127.0.0.1:${port}`));
  for (const end = Date.now() + 600; Date.now() < end; ) await write();
  assert.equal(far.writes, 0);

  a.hung = b.hung = true;
  await Promise.all([write(), write(), write()]);
  assert.equal(far.writes, 3);

  a.hung = b.hung = false;
  for (let before = 0; far.writes > before; await write()) before = far.writes;
});

test("a name is followed to a new address, and kept when lookups fail", { timeout: 30_000 }, async (t) => {
  const server = await validator(t, 0);
  const answers = [[{ address: "::1" }], [{ address: "127.0.0.1" }]];
  const lookup = t.mock.method(dns, "lookup", async () => answers.shift() ?? Promise.reject(new Error("SERVFAIL")));
  const write = writer(t, `http://weir.test:${server.port}`);
  await write();

  server.hung = true;
  const waiting = write();
  while (lookup.mock.callCount() < 3) await sleep(10, undefined, { signal: t.signal });
  server.hung = false;
  await waiting;
  await write();
  assert.equal(server.writes, 3);
});
