import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type SigningJson, toRecord, type WriteJson } from "../src/api.js";
import { Key, type LogRecord, type Scheme, verifyBundle, verifyRecord } from "../src/index.js";

interface Vector {
  name: string;
  scheme: Scheme;
  secret_hex: string;
  log_id: string;
  writes: (WriteJson & SigningJson)[];
}

const vectorFile = new URL("../../../../api/testdata/bundle-vectors.json", import.meta.url);
const { vectors } = JSON.parse(readFileSync(vectorFile, "utf8")) as { vectors: Vector[] };
assert.ok(vectors.length > 0);

for (const { name, scheme, secret_hex, log_id, writes } of vectors) {
  test(`bundle vector: ${name}`, () => {
    const { gateway, signature, bundle } = writes[0]!;
    const key = Key.fromSecret(Buffer.from(secret_hex, "hex"), { gateway }, scheme);
    const placed = (some: typeof writes) =>
      some.map((write, index) => toRecord({ ...write, signature, position: 7 + index, bundle: { ...bundle!, count: some.length, index } }, 1));
    const verifies = (records: LogRecord[]) => verifyBundle(records, log_id, key.publicKey(), scheme);
    const records = placed(writes);
    assert.equal(key.signBundle(log_id, Buffer.from(bundle!.seed, "base64"), records).toString("base64"), signature);
    assert.ok(verifies(records));
    assert.throws(() => verifyRecord(records[0]!, log_id, key.publicKey(), scheme), TypeError);

    const last = records.at(-1)!;
    for (const change of [{ void: !last.void }, { payload: Buffer.from("more") }, { gateway: "other" }, { id: log_id }]) {
      assert.ok(!verifies(records.with(-1, { ...last, ...change })), JSON.stringify(change));
    }
    assert.ok(!verifies(records.slice(1)) && !verifies(placed(writes.slice(0, -1))) && !verifies(placed([...writes, writes.at(-1)!])));
    assert.equal(verifies(placed(writes.toReversed())), writes.length === 1);
  });
}
