import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { Endpoint } from "../src/endpoint.js";
import { ApiError, GapError, type LogRecord, newId, WrongLogError } from "../src/index.js";
import { Places } from "../src/places.js";
import { connect, cursorAt, endAt, fake, recordAt, type Seen } from "./fake.js";

const lines = (...positions: number[]) => positions.map((p) => `${JSON.stringify(recordAt(p))}\n`).join("");
const cursorOf = ({ url }: Seen) => url.searchParams.get("cursor");

async function positionsUpTo(last: number, records: AsyncIterable<LogRecord>): Promise<number[]> {
  const positions = [];
  for await (const { position } of records) {
    positions.push(position);
    if (position === last) break;
  }
  return positions;
}

test("a page with a gap is never handed over", async (t) => {
  const { client } = await connect(t, () => ({ records: [recordAt(1), recordAt(3)], ...endAt(4, 3) }), { timeoutMs: 500 });
  await assert.rejects(client.read(), GapError);
});

test("an epoch that is no whole number is an error, wherever it is given", async (t) => {
  const { client } = await connect(t, () => ({ records: [], ...endAt(1, 0) }));
  for (const epoch of [null, NaN, "1", -1, 1.5, Infinity] as number[]) {
    await assert.rejects(connect(t, () => ({}), { epoch }), RangeError);
    assert.throws(() => client.acceptEpoch(epoch), RangeError);
    assert.throws(() => client.tail(1, { epoch }), RangeError);
    await assert.rejects(client.read({ epoch }), RangeError);
    await assert.rejects(client.keptThrough(epoch), RangeError);
  }
});

test("a cursor that was lost or cut in storage does not read from the start", async (t) => {
  const { client, seen } = await connect(t, () => endAt(1, 0));
  for (const cursor of [null, "", "7", cursorAt(7).slice(0, -1)] as string[]) {
    await assert.rejects(client.read({ cursor }), TypeError);
    assert.throws(() => client.tail(cursor));
  }
  await assert.rejects(client.read({ cursor: cursorAt(7), from: 3 }), TypeError);
  assert.equal(seen.length, 0);
});

test("a page of another log is never handed over", async (t) => {
  const { client } = await connect(t, () => ({ records: [recordAt(1)], next: 2, last: 1, cursor: `1.4.1.${"a".repeat(32)}` }));
  await assert.rejects(client.read(), WrongLogError);
});

test("a read asks again after a passing failure", async (t) => {
  const { client, seen } = await connect(t, (_, response) => {
    if (seen.length > 1) return { records: [recordAt(5)], ...endAt(6, 9) };
    response.statusCode = 503;
    return { reason: "no_leader" };
  });
  const page = await client.read({ from: 5, limit: 1, minPosition: 7 });
  assert.equal(page.records[0]?.payload.toString(), "hi");
  assert.equal(seen[1]?.url.search, "?from=5&epoch=1&limit=1&min_position=7");
  assert.equal(seen[1]?.headers.authorization, "Bearer secret");
});

test("a 404 that is not Weir's does not mean that a write is absent", async (t) => {
  const { client } = await connect(t, (_, response) => void response.writeHead(404).end("Not Found"));
  await assert.rejects(client.lookup("shop", newId()), /check the endpoint's URL/);
});

test("a tail resumes after a line that was cut", async (t) => {
  const { client, seen } = await connect(t, (request, response) => {
    const next = parseInt(cursorOf(request) ?? "0") + 1;
    response.end(`\n${lines(next)}\n${lines(next + 1, next + 2).slice(0, -10)}`);
  });
  assert.deepEqual(await positionsUpTo(5, client.tail(1)), [1, 2, 3, 4, 5]);
  assert.deepEqual(seen.map(cursorOf), [null, cursorAt(2), cursorAt(4)]);
});

test("a tail leaves a validator that sends only keep-alives", async (t) => {
  const { client, seen } = await connect(
    t,
    (_, response) => {
      if (seen.length > 1) return void response.write(lines(1));
      const keepAlive = setInterval(() => response.write("\n"), 20);
      response.on("close", () => clearInterval(keepAlive));
    },
    { timeoutMs: 300 },
  );
  assert.deepEqual(await positionsUpTo(1, client.tail(1)), [1]);
});

test("a slow reader keeps its stream, and leaving the loop closes it", async (t) => {
  let closed: Promise<unknown> | undefined;
  const { client, seen } = await connect(
    t,
    (_, response) => {
      closed = once(response, "close");
      response.write(lines(1));
      setTimeout(() => response.write(lines(2)), 50);
    },
    { timeoutMs: 500 },
  );
  for await (const { position } of client.tail(1)) {
    if (position === 2) break;
    await sleep(700);
  }
  assert.equal(seen.length, 1);
  await closed;
});

test("a tail stops at a gap that no endpoint fills", async (t) => {
  const { client } = await connect(t, (_, response) => void response.write(lines(2)));
  await assert.rejects(client.tail(1).next(), GapError);
});

test("a tail says where a trimmed log begins", async (t) => {
  const { client } = await connect(t, (_, response) => void response.writeHead(410).end('{"reason":"trimmed","first_position":90}'));
  await assert.rejects(client.tail(1).next(), { name: "ApiError", reason: "trimmed", firstPosition: 90 });
});

test("an abort ends a waiting tail", async (t) => {
  const stop = new AbortController();
  const { client } = await connect(t, (_, response) => void response.write("\n", () => stop.abort(new Error("shutting down"))));
  await assert.rejects(client.tail(1, { signal: stop.signal }).next(), /shutting down/);
});

test("a worker's refusals count behind a proxy that drops the epoch", async (t) => {
  for (const reason of ["fenced", "shard_held", "consumer_stopped"]) {
    const { url } = await fake(t, (_, response) => {
      response.removeHeader("Weir-Epoch");
      response.statusCode = 409;
      return { reason, message: "no" };
    });
    const endpoint = new Endpoint(url, undefined);
    t.after(() => endpoint.close());
    await assert.rejects(endpoint.call({ path: "/v1/consumers/save" }), { name: "ApiError", reason });
  }
});

test("a connection outlasts a spell in which the program does not yield", async (t) => {
  const { url } = await fake(t, () => ({ records: [], ...endAt(1, 0) }));
  const endpoint = new Endpoint(url);
  t.after(() => endpoint.close());
  await setImmediate(); // so that timers run next, and sockets only after them
  const answer = endpoint.call<{ next: number }>({ path: "/v1/records" });
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3100);
  assert.equal((await answer).next, 1);
});

test("thousands of lookups at once take few connections", async (t) => {
  const sockets = new Set<unknown>();
  const { client } = await connect(t, (_, response) => (sockets.add(response.socket), recordAt(1)), { timeoutMs: 60_000 });
  const found = await Promise.all(Array.from({ length: 1000 }, () => client.lookup("shop", newId())));
  assert.ok(found.every((record) => record?.position === 1));
  assert.ok(sockets.size <= 2 * 256, `they took ${sockets.size}`);
});

test("a call that waits for its turn ends with its signal, or with the failure of one before it", async () => {
  const [places, stop, failure] = [new Places(1, 0), new AbortController(), new Error("no answer")];
  const never = () => assert.fail("it got a turn");
  const calls = [places.inTurn(undefined, () => sleep(1).then(() => Promise.reject(failure))), places.inTurn(stop.signal, never), places.inTurn(undefined, never)];
  stop.abort("stopped");
  const ends = await Promise.all(calls.map((call) => call.catch((error: unknown) => error)));
  assert.deepEqual(ends, [failure, "stopped", failure]);
  assert.equal(await places.inTurn(undefined, async () => 1), 1);
});

test("a call that waits for its turn does not share the refusal of a read that is ahead of the log", async () => {
  const [places, refusal] = [new Places(1, 0), new ApiError(503, { reason: "catching_up" })];
  const calls = [places.inTurn(undefined, () => sleep(1).then(() => Promise.reject(refusal))), places.inTurn(undefined, async () => 1)];
  assert.deepEqual(await Promise.all(calls.map((call) => call.catch((error: unknown) => error))), [refusal, 1]);
});
