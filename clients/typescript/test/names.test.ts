import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { Name } from "../src/names.js";
import { fake, LOG_ID, recordAt } from "./fake.js";

test("a family of addresses is kept while only its lookups fail", async (t) => {
  let zone: Record<number, string> = {};
  t.mock.method(dns, "lookup", async (_host: string, { family }: { family?: number }) => {
    const answers = family ? [zone[family]] : Object.values(zone);
    const found = answers.filter((address) => address && address !== "fail").map((address) => ({ address }));
    if (found.length > 0) return found;
    throw Object.assign(new Error("getaddrinfo"), { code: answers.includes("fail") ? "EAI_AGAIN" : "ENOTFOUND" });
  });
  const name = Name.of("http://weir.test")!;
  for (const [four, six, want] of [
    ["192.0.2.1", "2001:db8::1", "192.0.2.1 2001:db8::1"],
    ["fail", "2001:db8::2", "192.0.2.1 2001:db8::2"],
    ["192.0.2.3", "fail", "192.0.2.3 2001:db8::2"],
    ["", "", "192.0.2.3 2001:db8::2"],
    ["192.0.2.3", "", "192.0.2.3"],
  ] as const) {
    zone = { 4: four, 6: six };
    const addresses = await new Promise<string[]>((done) => name.refresh(done, 0));
    assert.equal([...addresses].sort().join(" "), want);
  }
});

test("one address with another log condemns no name", async (t) => {
  const stranger = await fake(t, () => ({}));
  t.mock.method(dns, "lookup", async () => [{ address: "127.0.0.1" }, { address: "127.0.0.2" }]);
  const client = new Client({ endpoints: [stranger.url.replace("127.0.0.1", "weir.test")], logId: LOG_ID.replace("0f", "ff") });
  t.after(() => client.close());
  await assert.rejects(client.read(), (error: Error) => error.name !== "WrongLogError");
  await assert.rejects(client.tail(1, { signal: AbortSignal.timeout(3000) }).next(), { name: "TimeoutError" });
});

test("a tail looks its name up after a failure", async (t) => {
  const validator = await fake(t, (_, response) => void response.write(`${JSON.stringify(recordAt(1))}\n`));
  const lookups = t.mock.method(dns, "lookup", async () => [{ address: "127.0.0.1" }]).mock;
  const client = new Client({ endpoints: [validator.url.replace("127.0.0.1", "weir.test")], logId: LOG_ID });
  t.after(() => client.close());
  const reading = new AbortController();
  const records = client.tail(1, reading);
  await records.next();
  validator.stop();
  lookups.resetCalls();
  setTimeout(() => reading.abort(), 3000);
  await assert.rejects(records.next(), { name: "AbortError" });
  assert.ok(lookups.callCount() > 0);
});
