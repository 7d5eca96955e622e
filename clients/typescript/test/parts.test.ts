import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Entry, WriteError } from "../src/index.js";
import { commitAll, connect } from "./fake.js";

const refusal = `${JSON.stringify({ runs: [{ first: 2, count: 1, result: { outcome: "refused", reason: "over_share", retry_after_ms: 1 } }] })}\n`;
const commits = `${JSON.stringify({ runs: [{ first: 0, count: 2, result: { outcome: "committed", position: 7 } }], last: true })}\n`;

for (const [rest, outcomes] of [[commits, [7, 8, "refused"]], ["", ["unknown", "unknown", "refused"]]] as const) {
  test(`a refusal comes before its request's commits${rest ? "" : ", and stands if they never come"}`, async (t) => {
    let finish = () => {};
    const { gateway, seen } = await connect(t, (_, response) => {
      response.setHeader("Content-Type", "application/x-ndjson").write(refusal);
      finish = () => response.end(rest);
    });
    const entries = ["a", "b", "c"].map((payload) => new Entry(payload, { onRefusal: () => finish() }));
    await assert.rejects(gateway.tryWrite(entries), WriteError);
    assert.deepEqual(entries.map(({ result }) => result.position ?? result.outcome), outcomes);
    assert.match(seen[0]!.headers.accept!, /application\/x-ndjson/);
  });
}

test("an ordered call sends a refused write again only after the earlier ones have committed", async (t) => {
  const events: string[] = [];
  const { gateway } = await connect(t, async (seen, response) => {
    if (events.push(`${seen.writes.length} writes`) > 1) return commitAll(seen, response);
    response.setHeader("Content-Type", "application/x-ndjson").write(refusal);
    await setTimeout(100);
    events.push("commits");
    return void response.end(commits);
  });
  await gateway.writeOrdered(["a", "b", "c"].map((payload) => new Entry(payload)));
  assert.deepEqual(events, ["3 writes", "commits", "1 writes"]);
});
