import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { deriveId } from "../src/index.js";

interface Vector {
  name: string;
  reference: string;
  created?: string;
  exact?: boolean;
  id?: string;
  field?: string;
}

const vectorFile = new URL("../../../../api/testdata/derivation-vectors.json", import.meta.url);
const { vectors, invalid, spellings } = JSON.parse(readFileSync(vectorFile, "utf8")) as Record<"vectors" | "invalid", Vector[]> & { spellings: [string, ...string[]][] };
assert.ok(vectors.length > 0 && invalid.length > 0);

const derive = ({ reference, created, exact = false }: Vector) => deriveId(reference, created === undefined ? undefined : new Date(created), { exact });

for (const vector of vectors) {
  test(`derivation vector: ${vector.name}`, () => assert.equal(derive(vector), vector.id));
}
for (const vector of invalid) {
  test(`invalid derivation: ${vector.name}`, () => assert.throws(() => derive(vector), new RegExp(`Error: ${vector.field}: `)));
}

test("what JavaScript would quietly convert derives no ID", () => {
  for (const created of [1896091200, "2030-01-31T12:00:00", null, new Date("never")]) {
    assert.throws(() => deriveId("order-1001", created as Date), /created: /);
  }
  for (const reference of [undefined, 1001, "order-\ud83d"]) {
    assert.throws(() => deriveId(reference as string, new Date()), /reference: /);
  }
});

test("only the usual spelling of a reference derives an ID unasked", () => {
  const created = new Date("2030-01-31T12:00:00.123Z");
  for (const [usual, ...others] of spellings) {
    assert.equal(deriveId(usual, created), deriveId(usual, created, { exact: true }));
    for (const other of others) {
      assert.throws(() => deriveId(other, created), (error: Error) => error.message.includes(`spelling of ${JSON.stringify(usual)},`));
      assert.notEqual(deriveId(other, created, { exact: true }), deriveId(usual, created));
    }
  }
});
