import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { Client, Entry, MAX_PAYLOAD_BYTES, WriteError } from "../src/index.js";
import { commitAll, connect, endAt, fake, key, LOG_ID, type Script } from "./fake.js";

const entries = (count: number, bytes = 10) => Array.from({ length: count }, () => new Entry(Buffer.alloc(bytes)));

const refuseAll = (retry_after_ms: number, pace = 0): Script => ({ writes }) => ({
  results: writes.map(() => ({ outcome: "refused", reason: "over_share", retry_after_ms, pace })),
});

const status = (code: number, body: string): Script => (_, response) => void response.writeHead(code).end(body);

const failures: Record<string, [Script, outcome: string, reason: string | undefined]> = {
  "a closed connection": [(_, response) => void response.destroy(), "unknown", "no_answer"],
  "half an answer": [(_, response) => void response.write('{"results":[', () => response.destroy()), "unknown", "no_answer"],
  "a proxy's 503": [status(503, "<h1>No server</h1>"), "unknown", "no_answer"],
  "a proxy's 503 in JSON": [status(503, '{"reason":"connection reset"}'), "unknown", "no_answer"],
  "a proxy's 429 in JSON": [status(429, '{"reason":"slow down"}'), "unknown", "no_answer"],
  "a proxy's 413": [status(413, ""), "unknown", "proxy_limit"],
  "a redirect": [status(307, ""), "unknown", "no_answer"],
  "a validator's 503": [status(503, '{"outcome":"refused","reason":"no_leader"}'), "refused", "no_leader"],
  "too few results": [() => ({ results: [] }), "unknown", "no_answer"],
  "an outcome from a later version": [() => ({ results: [{ outcome: "deferred" }] }), "unknown", undefined],
};
for (const [name, [script, outcome, reason]] of Object.entries(failures)) {
  test(`${name} makes a write ${outcome}`, async (t) => {
    const { gateway } = await connect(t, script);
    const entry = new Entry("x");
    await assert.rejects(gateway.tryWrite(entry), WriteError);
    assert.deepEqual([entry.result.outcome, entry.result.reason, entry.inDoubt], [outcome, reason, outcome === "unknown"]);
  });
}

for (const [name, script] of Object.entries<Script>({
  "never begins": () => {},
  "never ends": (_, response) => void response.write("{"),
})) {
  test(`an answer that ${name} times out`, async (t) => {
    const { gateway } = await connect(t, script, { timeoutMs: 500 });
    const entry = new Entry("x");
    await assert.rejects(gateway.tryWrite(entry), /unknown: no_answer/);
  });
}

test("an entry does not read refused while a call has it", async (t) => {
  const entry = new Entry("x");
  const read = () => [entry.result.outcome, entry.inDoubt];
  let underWay: unknown;
  const { gateway } = await connect(t, (seen, response) => {
    underWay = read();
    return refuseAll(1)(seen, response);
  });
  const call = gateway.tryWrite(entry);
  const waiting = read();
  await assert.rejects(call, WriteError);
  assert.deepEqual([waiting, underWay, read()], [["unknown", true], ["unknown", true], ["refused", false]]);
});

test("an entry that two calls have shared is not left in doubt by refusals", async (t) => {
  const { gateway } = await connect(t, refuseAll(1));
  const entry = new Entry("x");
  await Promise.allSettled([gateway.tryWrite(entry), gateway.tryWrite(entry)]);
  assert.deepEqual([entry.result.outcome, entry.inDoubt], ["refused", false]);
});

test("a write that found no listener is refused, not unknown", async (t) => {
  const { client, gateway, stop } = await connect(t, commitAll);
  await client.info();
  client.close();
  stop();
  const entry = new Entry("x");
  await assert.rejects(gateway.tryWrite(entry), /refused: unreachable/);
  assert.equal(entry.inDoubt, false);
});

test("a write is not sent again when a reused connection closes", async (t) => {
  const { client, gateway, seen } = await connect(t, (_, response) => void response.destroy());
  await client.info();
  await assert.rejects(gateway.tryWrite(new Entry("x")), /unknown: no_answer/);
  assert.equal(seen.length, 1);
});

test("writes leave a validator that is at a limit of its own", async (t) => {
  let full: string | undefined; // whichever is asked first
  const script: Script = (seen, response) => {
    full ??= seen.headers.host;
    return (seen.headers.host === full ? status(503, '{"outcome":"refused","reason":"over_capacity"}') : commitAll)(seen, response);
  };
  const client = new Client({ logId: LOG_ID, endpoints: [(await fake(t, script)).url, (await fake(t, script)).url] });
  t.after(() => client.close());
  await assert.rejects(client.gateway(key).tryWrite(new Entry("x")), /refused: over_capacity/);
  await client.gateway(key).tryWrite(new Entry("y"));
});

test("a failed TLS handshake is unreachable", async (t) => {
  const { url } = await fake(t, commitAll);
  await assert.rejects(new Client({ logId: LOG_ID, endpoints: [url.replace("http", "https")] }).info(), { name: "UnreachableError" });
});

test("requests stay under a proxy's limit, and carry no token", async (t) => {
  const { gateway, seen } = await connect(t, commitAll);
  const all = [...entries(2000), ...entries(10, MAX_PAYLOAD_BYTES)];
  await gateway.write(all);
  assert.deepEqual(seen.flatMap(({ writes }) => writes.map(({ id }) => id)).sort(), all.map(({ id }) => id));
  for (const { bytes, writes, headers } of seen) {
    assert.ok(bytes <= 1_000_000 && writes.length <= 64, `${writes.length} writes in ${bytes} bytes`);
    assert.equal(headers.authorization, undefined);
  }
});

test("one call holds a bounded number of writes in flight", async (t) => {
  const giveUp = new AbortController();
  const { gateway, seen } = await connect(t, () => void (seen.length === 8192 / 64 && giveUp.abort()));
  const all = entries(9000);
  await assert.rejects(gateway.tryWrite(all, { signal: giveUp.signal }), WriteError);
  assert.equal(all.filter(({ inDoubt }) => inDoubt).length, 8192);
  assert.equal(all.at(-1)?.result.reason, "paused");
  assert.equal(gateway.stats().unknown, 0, "giving up paused the gateway");
});

test("a hint pauses every call, and an abort ends the wait", async (t) => {
  const { gateway, seen } = await connect(t, refuseAll(60_000));
  await assert.rejects(gateway.tryWrite(new Entry("x")), /refused: over_share/);

  const tried = new Entry("y");
  await assert.rejects(gateway.tryWrite(tried), /refused: paused/);
  assert.ok((tried.result.retryAfterMs ?? 0) > 30_000);

  const signal = AbortSignal.timeout(20);
  const calls = entries(50).map((entry) => gateway.write(entry, { signal }).catch((error: WriteError) => error.cause));
  assert.deepEqual(new Set(await Promise.all(calls)), new Set([signal.reason]));
  assert.equal(seen.length, 1);
  assert.equal(getEventListeners(signal, "abort").length, 0);
});

test("calls that wait for their turn all get one", async (t) => {
  const { gateway, seen } = await connect(t, (...request) => (seen.length <= 20 ? refuseAll(5, 500) : commitAll)(...request));
  await Promise.all(entries(100).map((entry) => gateway.write(entry)));
  assert.deepEqual([gateway.stats().committed, gateway.stats().refused], [100, 20]);
});

test("a repeated call skips what has committed", async (t) => {
  const { gateway, seen } = await connect(t, commitAll);
  const [first, second] = [new Entry("a"), new Entry("b")];
  await gateway.write(first);
  await gateway.write([first, second]);
  assert.deepEqual(seen.map(({ writes }) => writes.map(({ id }) => id)), [[first.id], [second.id]]);
});

test("a commit from another epoch is not believed", async (t) => {
  const { gateway } = await connect(t, (seen, response) => commitAll(seen, response.setHeader("Weir-Epoch", 2)));
  await assert.rejects(gateway.tryWrite(new Entry("x")), /unknown: no_answer/);
});

test("bad arguments are named", async () => {
  assert.throws(() => new Client({ logId: LOG_ID, endpoints: [] }), /no endpoints/);
  assert.throws(() => new Client({ logId: LOG_ID, endpoints: ["weir.example:7400"] }), /not a URL/);
  assert.throws(() => new Client({ logId: LOG_ID, endpoints: ["http://127.0.0.1"], timeoutMs: Infinity }), /timeoutMs/);
  const client = new Client({ logId: LOG_ID, endpoints: ["http://127.0.0.1"] });
  await assert.rejects(client.gateway(key).write("text" as never), /wrap each payload in an Entry/);
  assert.throws(() => client.tail(NaN), /from must be a whole number/);
});

test("a backlog of large writes opens with few bytes", async (t) => {
  const { gateway, seen } = await connect(t, () => {});
  const stop = new AbortController();
  const writing = gateway.write(Array.from({ length: 300 }, () => new Entry(Buffer.alloc(32 << 10))), { signal: stop.signal });
  while (seen.length === 0) await new Promise((resolve) => setTimeout(resolve, 200));
  stop.abort();
  await assert.rejects(writing, WriteError);
  assert.ok(seen.reduce((total, { bytes }) => total + bytes, 0) <= 256 << 10);
});

test("a page that keeps arriving may outlast the timeout", async (t) => {
  const script: Script = async (_, response) => {
    for (let i = 0; i < 15; i++) await new Promise((resolve) => response.write(" ".repeat(16 << 10), () => setTimeout(resolve, 100)));
    return endAt(1, 0);
  };
  const { client } = await connect(t, script, { timeoutMs: 1000 });
  assert.equal((await client.read()).next, 1);
});

test("a write that is too old stays in doubt if it may have been sent before", async (t) => {
  const { gateway } = await connect(t, ({ writes }) => ({ results: writes.map(() => ({ outcome: "invalid", reason: "too_old", position: 9 })) }));
  const entries = [new Entry("new"), new Entry("old", { id: "019a3f5e-7c20-7000-8000-000000000001" })];
  await assert.rejects(gateway.write(entries), /too_old/);
  assert.deepEqual(entries.map(({ inDoubt }) => inDoubt), [false, true]);
});
