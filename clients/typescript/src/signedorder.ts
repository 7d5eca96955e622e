// In a signed sequence every write is in a bundle whose seed names its place, so the bundle's signature covers that place.

import { createHash, randomBytes, randomUUID } from "node:crypto";
import { type OrderJson, uuidBytes } from "./api.js";
import { SEED_BYTES } from "./bundle.js";

const MARK = Buffer.from("ordr");

/** A signed one begins with the mark, and has the UUID version 8. */
export function newSequence(signed: boolean): string {
  const random = randomUUID();
  return signed ? `${MARK.toString("hex")}${random.slice(8, 14)}8${random.slice(15)}` : random;
}

/** The seed of a bundle that begins at some index of a request in a signed sequence. */
export function seedAt({ sequence = "", offset = 0, epoch = 0 }: OrderJson, index: number): Buffer {
  const numbers = Buffer.alloc(16);
  numbers.writeBigUInt64BE(BigInt(offset + index));
  numbers.writeBigUInt64BE(BigInt(epoch), 8);
  return Buffer.concat([MARK, createHash("sha256").update("weir-order-v1\0").update(uuidBytes(sequence)).update(numbers).digest()], SEED_BYTES);
}

/** A random seed, which names no place. */
export function newSeed(): Buffer {
  const seed = randomBytes(SEED_BYTES);
  return MARK.equals(seed.subarray(0, MARK.length)) ? newSeed() : seed;
}
