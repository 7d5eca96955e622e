import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "node:util";
import { toRecord, type WriteJson } from "../src/api.js";
import { Key, type Scheme, verifyRecord } from "../src/index.js";

interface Vector {
  name: string;
  scheme: Scheme;
  secret_hex: string;
  public_key_hex: string;
  log_id: string;
  write: WriteJson;
}

const vectorFile = new URL("../../../../api/testdata/signing-vectors.json", import.meta.url);
const { vectors, voids } = JSON.parse(readFileSync(vectorFile, "utf8")) as Record<"vectors" | "voids", Vector[]>;
assert.ok(vectors.length > 0 && voids.length > 0);

for (const { name, scheme, secret_hex, public_key_hex, log_id, write } of [...vectors, ...voids]) {
  test(`signing vector: ${name}`, () => {
    const key = Key.fromSecret(Buffer.from(secret_hex, "hex"), { gateway: write.gateway }, scheme);
    assert.equal(key.publicKey().toString("hex"), public_key_hex);
    const record = toRecord({ ...write, position: 1 }, 1);
    assert.deepEqual(record.void ? key.signVoid(log_id, record.id) : key.sign(log_id, record.id, record.payload), record.signature);
    assert.ok(verifyRecord(record, log_id, key.publicKey(), scheme));
    for (const change of [{ void: !record.void }, { payload: Buffer.from("more") }, { gateway: "other" }, { id: log_id }]) {
      assert.ok(!verifyRecord({ ...record, ...change }, log_id, key.publicKey(), scheme), JSON.stringify(change));
    }
  });
}

const PKCS8 = { format: "pem", type: "pkcs8" } as const;
const { privateKey, publicKey } = generateKeyPairSync("ed25519");
const pem = privateKey.export(PKCS8).toString();

test("a key file reads the same with CRLF, a byte-order mark, blank lines and typed lines", () => {
  const clean = `Gateway: shop-17\nKey-Version: 3\n${pem}`;
  for (const text of [clean, `\uFEFF${clean.replaceAll("\n", "\r\n\r\n")}`, ` gateway : shop-17\nkey-version: 2\nKEY-VERSION:3\n${pem}`]) {
    const key = Key.parse(text);
    assert.deepEqual([key.gateway, key.version], ["shop-17", 3]);
    assert.equal(key.publicKey().toString("base64url"), publicKey.export({ format: "jwk" }).x);
  }
});

test("a plain PEM key takes its name from the caller", () => {
  assert.equal(Key.parse(pem, { gateway: "shop" }).gateway, "shop");
  assert.throws(() => Key.parse(pem), /names no gateway/);
});

test("an unusable key file says why", () => {
  const name = { gateway: "shop" };
  const p256 = generateKeyPairSync("ec", { namedCurve: "P-256" }).privateKey.export(PKCS8).toString();
  const typed = `key_version: 2\n  -----BEGIN WEIR SYNTHETIC KEY-----\n  ${"A".repeat(43)}=\n  -----END WEIR SYNTHETIC KEY-----\n`;
  for (const text of [typed, new TextDecoder().decode(Buffer.from(`\ufeff${typed}`, "utf16le"))]) {
    assert.equal(Key.parse(text, { gateway: "shop" }).version, 2);
  }
  assert.throws(() => Key.parse("hello", name), /holds no PEM key/);
  assert.throws(() => Key.parse(p256, name), /sign with Ed25519/);
  assert.throws(() => Key.parse(publicKey.export({ format: "pem", type: "spki" }).toString(), name), /"PUBLIC KEY"/);
  assert.throws(() => Key.parse(`Key-Version: two\n${pem}`, name), /not a whole number/);
  assert.throws(() => Key.parse(`Gateway: my shop\n${pem}`), /"my shop", is not 1 to 64 letters/);
});

test("printing a key shows no secret", () => {
  const key = Key.fromSecret(Buffer.alloc(32, 0xab), { gateway: "shop" }, "synthetic");
  assert.equal(inspect(key, { showHidden: true, breakLength: Infinity }), "Key { gateway: 'shop', version: 1, signsOrder: false, scheme: 'synthetic' }");
});
