import { createHash, createPrivateKey, createPublicKey, type KeyObject, sign, verify } from "node:crypto";
import { readFile } from "node:fs/promises";
import { type LogRecord, type Scheme, uuidBytes } from "./api.js";
import { countAndRoot, type Leaf, SEED_BYTES } from "./bundle.js";
import type { Entry } from "./entry.js";
import { messageOf } from "./errors.js";

/** What a key is registered as. */
export interface KeyName {
  gateway: string;
  /** 1 for a gateway's first key, which is the default. It rises with each rotation. */
  version?: number;
  /**
   * Makes the signatures of ordered calls cover their order, so that no proxy can change it.
   * The gateway must be allowed bundles. In a key file it is the line "Order: signed".
   */
  signsOrder?: boolean;
}

const KEY_BYTES = 32;
const BUNDLE_DOMAIN = Buffer.from("weir-bundle-v1\0");
const EXPIRE_DOMAIN = Buffer.from("weir-expire-v1\0");
const CHECK_IN_DOMAIN = Buffer.from("weir-check-in-v1\0");
const LOOKUP_DOMAIN = Buffer.from("weir-lookup-v1\0");
const PASS_DOMAIN = Buffer.from("weir-read-v1\0");
const SIGNING_DOMAIN = Buffer.from("weir-write-v1\0");
const VOID_DOMAIN = Buffer.from("weir-void-v1\0");
/** What comes before an Ed25519 seed in PKCS#8 (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

/** One of a gateway's signing keys. Printing it shows no secret. */
export class Key {
  readonly gateway: string;
  readonly version: number;
  readonly signsOrder: boolean;
  readonly scheme: Scheme;
  readonly #secret: KeyObject | Buffer;

  private constructor({ gateway, version = 1, signsOrder = false }: KeyName, secret: KeyObject | Buffer) {
    if (typeof gateway !== "string" || !/^[\w.-]{1,64}$/.test(gateway)) {
      throw new TypeError(
        `the key's gateway name, ${JSON.stringify(gateway)}, is not 1 to 64 letters, digits, dots, hyphens or underscores`,
      );
    }
    if (!Number.isInteger(version) || version < 0 || version >= 2 ** 32) {
      throw new TypeError("the key's version is not a whole number");
    }
    this.gateway = gateway;
    this.version = version || 1;
    this.signsOrder = signsOrder;
    this.scheme = Buffer.isBuffer(secret) ? "synthetic" : "ed25519";
    this.#secret = secret;
  }

  /** Makes a key from its 32-byte secret, the Ed25519 seed. */
  static fromSecret(secret: Uint8Array, name: KeyName, scheme: Scheme = "ed25519"): Key {
    if (secret.length !== KEY_BYTES) throw new TypeError(`a secret has ${KEY_BYTES} bytes, not ${secret.length}`);
    if (scheme === "synthetic") return new Key(name, Buffer.from(secret));
    return new Key(name, createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, secret]), format: "der", type: "pkcs8" }));
  }

  /**
   * Reads a file from `weir gateway keygen`, or any Ed25519 key in PKCS#8 PEM.
   * The name replaces, or supplies, what the file says above its PEM block.
   */
  static async load(path: string, name: Partial<KeyName> = {}): Promise<Key> {
    const text = new TextDecoder().decode(await readFile(path));
    try {
      return Key.parse(text, name);
    } catch (error) {
      throw new TypeError(`${path}: ${messageOf(error)}`);
    }
  }

  /** Key.load for a key that is kept elsewhere than in a file. */
  static parse(file: string, name: Partial<KeyName> = {}): Key {
    // A key file is ASCII, so this undoes UTF-16 and any byte order mark.
    const text = file.replaceAll("\0", "").replace(/^\P{ASCII}+/u, "");
    const block = /-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END \1-----/.exec(text);
    if (!block) throw new TypeError("holds no PEM key; give the whole file that `weir gateway keygen` wrote");
    const [, type, base64 = ""] = block;
    const bytes = Buffer.from(base64, "base64");

    // People type these lines. If one is repeated, the last counts.
    const line = (label: string) => [...text.matchAll(new RegExp(`^\\s*${label}[ \\t]*[:=](.*)$`, "gim"))].at(-1)?.[1]?.trim();
    const gateway = name.gateway ?? line("Gateway");
    if (gateway === undefined) throw new TypeError("names no gateway; pass one as { gateway }");
    const order = line("Order")?.toLowerCase();
    if (order !== undefined && order !== "signed") throw new TypeError(`its Order, ${JSON.stringify(order)}, can only be signed`);
    const named = { gateway, version: name.version ?? Number(line("(?:Key[-_ ]?)?Version") ?? 1), signsOrder: name.signsOrder ?? order !== undefined };

    if (type === "WEIR SYNTHETIC KEY") return Key.fromSecret(bytes, named, "synthetic");
    if (type !== "PRIVATE KEY") {
      throw new TypeError(`holds a PEM block of type "${type}", not an unencrypted Ed25519 PRIVATE KEY`);
    }
    const secret = createPrivateKey({ key: bytes, format: "der", type: "pkcs8" });
    if (secret.asymmetricKeyType !== "ed25519") {
      throw new TypeError(`holds a key of type ${secret.asymmetricKeyType}, but gateways sign with Ed25519`);
    }
    return new Key(named, secret);
  }

  /** The 32 bytes to register with the cluster. */
  publicKey(): Buffer {
    if (Buffer.isBuffer(this.#secret)) return Buffer.from(this.#secret);
    return createPublicKey(this.#secret).export({ format: "der", type: "spki" }).subarray(-KEY_BYTES);
  }

  /** Signs one write for one log. */
  sign(logId: string, id: string, payload: Uint8Array): Buffer {
    return this.#sign(SIGNING_DOMAIN, logId, id, payload);
  }

  /** Signs a void, which takes an ID so that no payload can commit under it. */
  signVoid(logId: string, id: string): Buffer {
    return this.#sign(VOID_DOMAIN, logId, id, Buffer.of());
  }

  /** Signs some entries as one bundle, whose seed is 16 random bytes. */
  signBundle(logId: string, seed: Uint8Array, entries: readonly Leaf[]): Buffer {
    return this.#sign(BUNDLE_DOMAIN, logId, undefined, countAndRoot(seed, entries));
  }

  /** Signs a lookup of one of the gateway's own writes. */
  signLookup(logId: string, id: string): Buffer {
    return this.#sign(LOOKUP_DOMAIN, logId, id, Buffer.of());
  }

  /** Returns a bearer with which a program that lacks the key can page and tail the gateway's records. It is good for the hour before it expires. */
  pass(logId: string, expires: Date): string {
    const seconds = Math.floor(expires.getTime() / 1000);
    const signed = Buffer.alloc(8);
    signed.writeBigUInt64BE(BigInt(seconds));
    return `weir-pass.${this.version || 1}.${seconds}.${this.#sign(PASS_DOMAIN, logId, undefined, signed).toString("base64url")}.${this.gateway}`;
  }

  /** Signs the numbers of a check-in. */
  signCheckIn(logId: string, numbers: Uint8Array): Buffer {
    return this.#sign(CHECK_IN_DOMAIN, logId, undefined, numbers);
  }

  /** @internal Signs a check-in that reports nothing, and lists IDs to expire. */
  signExpiry(logId: string, ids: string[]): Buffer {
    return this.#sign(EXPIRE_DOMAIN, logId, undefined, Buffer.concat([Buffer.alloc(28), Buffer.from(ids.join("").replaceAll("-", ""), "hex")]));
  }

  /** @internal As sign or signVoid, on Node's thread pool. It gives undefined if that fails. */
  signInPool(logId: string, entry: Entry, done: (signature: Buffer | undefined) => void): void {
    const signed = signedBytes(entry.void ? VOID_DOMAIN : SIGNING_DOMAIN, logId, this.gateway, entry.id, entry.payload);
    if (Buffer.isBuffer(this.#secret)) done(syntheticSignature(this.#secret, signed));
    else sign(null, signed, this.#secret, (error, signature) => done(error ? undefined : signature));
  }

  #sign(domain: Buffer, logId: string, id: string | undefined, payload: Uint8Array): Buffer {
    const signed = signedBytes(domain, logId, this.gateway, id, payload);
    return Buffer.isBuffer(this.#secret) ? syntheticSignature(this.#secret, signed) : sign(null, signed, this.#secret);
  }
}

/**
 * Whether the gateway with this public key, as registered, signed the record for this log. A void is
 * signed apart, so an empty payload cannot pass for one, nor the reverse. A trimmed record has no signature.
 *
 * @throws TypeError for a record in a bundle, which needs Client.verify or verifyBundle.
 */
export function verifyRecord(
  record: Pick<LogRecord, "gateway" | "id" | "payload" | "signature" | "void" | "bundle">,
  logId: string,
  publicKey: Uint8Array,
  scheme: Scheme = "ed25519",
): boolean {
  if (record.bundle) throw new TypeError(`record ${record.id} is in a bundle, whose signature covers others too; use Client.verify or verifyBundle`);
  const signed = signedBytes(record.void ? VOID_DOMAIN : SIGNING_DOMAIN, logId, record.gateway, record.id, record.payload);
  return matches(record.signature, signed, publicKey, scheme);
}

/** Whether some records are one whole bundle, in its order, which the gateway with this public key signed for this log. */
export function verifyBundle(records: readonly LogRecord[], logId: string, publicKey: Uint8Array, scheme: Scheme = "ed25519"): boolean {
  const [first] = records;
  if (!first?.bundle) return false;
  const { gateway, keyVersion, position, signature } = first;
  const seed = Buffer.from(first.bundle.seed, "base64");
  const belongs = ({ bundle, ...record }: LogRecord, i: number) =>
    bundle?.index === i &&
    bundle.count === records.length &&
    bundle.seed === first.bundle?.seed &&
    record.position === position + i &&
    record.gateway === gateway &&
    record.keyVersion === keyVersion &&
    record.signature.equals(signature);
  if (seed.length !== SEED_BYTES || !records.every(belongs)) return false;
  return matches(signature, signedBytes(BUNDLE_DOMAIN, logId, gateway, undefined, countAndRoot(seed, records)), publicKey, scheme);
}

function matches(signature: Buffer, signed: Buffer, publicKey: Uint8Array, scheme: Scheme): boolean {
  if (publicKey.length !== KEY_BYTES) throw new TypeError(`a public key has ${KEY_BYTES} bytes, not ${publicKey.length}`);
  const key = Buffer.from(publicKey);
  if (scheme === "synthetic") return syntheticSignature(key, signed).equals(signature);
  return verify(null, signed, { format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") } }, signature);
}

/** One message mostly begins as the one before did. */
let last: { domain: Buffer; logId: string; gateway: string; prefix: Buffer } | undefined;

function signedBytes(domain: Buffer, logId: string, gateway: string, id: string | undefined, payload: Uint8Array): Buffer {
  if (last?.domain !== domain || last.logId !== logId || last.gateway !== gateway) {
    last = { domain, logId, gateway, prefix: Buffer.concat([domain, uuidBytes(logId), Buffer.of(gateway.length), Buffer.from(gateway)]) };
  }
  return Buffer.concat(id === undefined ? [last.prefix, payload] : [last.prefix, uuidBytes(id), payload]);
}

function syntheticSignature(secret: Buffer, signed: Buffer): Buffer {
  const first = sha256(secret, sha256(signed));
  return Buffer.concat([first, sha256(secret, first)]);
}

const sha256 = (...parts: Buffer[]) => createHash("sha256").update(Buffer.concat(parts)).digest();
