import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Client, Config, Page } from "../src/index.js";
import { connect, cursorAt, endAt, fake, LOG_ID, recordAt, type Script } from "./fake.js";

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

/** Serves a backlog of so many records, and notes the cursor of each save. */
async function backlog(t: TestContext, length: number, config: Partial<Config> = {}) {
  const lines = [...Array.from({ length }, (_, i) => recordAt(i + 1)), endAt(length + 1, length)].map((line) => `${JSON.stringify(line)}\n`).join("");
  const saved: string[] = [];
  const script: Script = ({ url, body }, response) => {
    if (url.pathname.endsWith("/save")) saved.push(JSON.parse(body).cursor);
    if (url.pathname.startsWith("/v1/consumers")) return leaseAt(0);
    response.write(lines);
  };
  return { client: (await connect(t, script, config)).client, saved };
}

async function sizesOfCalls(client: Client, records: number): Promise<number[]> {
  const [sizes, end] = [[] as number[], new Error("end")];
  const apply = (page: Page) => {
    sizes.push(page.records.length);
    if (page.next > records) throw end;
  };
  await assert.rejects(client.consume({ consumer: "books", shard: 0, apply }), end);
  return sizes;
}

test("a worker's pages double from one record", async (t) => {
  assert.deepEqual(await sizesOfCalls((await backlog(t, 40)).client, 40), [1, 2, 4, 8, 16, 9]);
});

test("a worker whose lease no thread can renew gets one record a call", async (t) => {
  const { client } = await backlog(t, 4, { tls: { checkServerIdentity: () => undefined } });
  assert.deepEqual(await sizesOfCalls(client, 4), [1, 1, 1, 1]);
});

test("the records that a worker calls done count though their page fails", async (t) => {
  const { client, saved } = await backlog(t, 20);
  const consuming = client.consume({
    consumer: "books",
    shard: 0,
    apply({ records }, _lease, _signal, done) {
      for (const record of records) {
        if (record.position === 13) throw new Error("no such account");
        done(record);
      }
    },
  });
  await assert.rejects(consuming, /no such account/);
  assert.equal(saved.at(-1), cursorAt(12));
});

test("a worker keeps its lease, and saves what is done, through a call that holds the event loop", async (t) => {
  const { url, seen } = await fake(t, ({ url }, response) => {
    if (url.pathname.startsWith("/v1/consumers")) return leaseAt(0);
    response.write([recordAt(1), recordAt(2), recordAt(3), endAt(4, 3)].map((line) => `${JSON.stringify(line)}\n`).join(""));
  });
  const program = `
    import { Client } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    function apply({ records }, lease, signal, done) {
      if (records.length === 1) return;
      done(records[0]);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4000);
      process.exit();
    }
    await new Client({ endpoints: ["${url}"], logId: "${LOG_ID}", token: "secret" }).consume({ consumer: "books", shard: 0, apply });`;
  await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program]);
  const saves = seen.filter(({ url, headers }) => url.pathname.endsWith("/save") && headers.authorization === "Bearer secret");
  assert.ok(saves.length >= 3, `it saved ${saves.length} times in four seconds`);
  assert.deepEqual(JSON.parse(saves[2]!.body), { consumer: "books", shard: 0, epoch: 1, fence: 9, cursor: cursorAt(2) });
});

test("a worker sends a save again while it has no answer", async (t) => {
  const stop = new AbortController();
  let saves = 0;
  const { client } = await connect(t, ({ url }, response) => {
    if (url.pathname.endsWith("/save") && ++saves === 1) return; // a proxy holds it at a hung validator
    if (saves === 2) stop.abort(new Error("sent again"));
    if (url.pathname.startsWith("/v1/consumers")) return leaseAt(0);
    response.write(`${JSON.stringify(endAt(1, 0))}\n`);
  }, { timeoutMs: 600_000 });
  const patience = setTimeout(() => stop.abort(new Error("it still waits")), 30_000);
  t.after(() => clearTimeout(patience));
  await assert.rejects(client.consume({ consumer: "books", shard: 0, apply() {} }, { signal: stop.signal }), /sent again/);
});

/** Runs a worker whose first call holds the event loop for eight seconds, in steps, and returns the steps that it took before its signal. */
async function stepsWhileBlocking(t: TestContext, stepMs: number, answersSaves: boolean): Promise<number> {
  const { url } = await fake(t, ({ url }, response) => {
    if (url.pathname.endsWith("/save") && !answersSaves) return;
    if (url.pathname.startsWith("/v1/consumers")) return leaseAt(0);
    response.write([recordAt(1), endAt(2, 1)].map((line) => `${JSON.stringify(line)}\n`).join(""));
  });
  const program = `
    import { setTimeout } from "node:timers/promises";
    import { Client } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    async function apply(page, lease, signal) {
      let steps = 0;
      for (; steps < 8000 / ${stepMs} && !signal.aborted; steps++) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ${stepMs});
        await setTimeout(1);
      }
      process.stdout.write(String(signal.aborted ? steps : Infinity), () => process.exit());
    }
    await new Client({ endpoints: ["${url}"], logId: "${LOG_ID}", token: "secret" }).consume({ consumer: "books", shard: 0, apply });`;
  return Number((await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program])).stdout);
}

test("a worker that holds the event loop is told to stop after five seconds with no answer, and only then", async (t) => {
  const [cutOff, answered] = await Promise.all([stepsWhileBlocking(t, 1000, false), stepsWhileBlocking(t, 8000, true)]);
  assert.ok(cutOff <= 6, `it was told after ${cutOff} s`);
  assert.equal(answered, Infinity);
});
