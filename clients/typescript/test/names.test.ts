import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { test } from "node:test";
import { Name } from "../src/names.js";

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
