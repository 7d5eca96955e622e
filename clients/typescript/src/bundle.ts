// The hash tree that a bundle's one signature covers.

import { createCipheriv, createHash } from "node:crypto";
import { uuidBytes } from "./api.js";

export const SEED_BYTES = 16;
/** Bounds the sum of bundledBytes over a bundle's payloads. */
export const MAX_BUNDLE_BYTES = 256 << 10;
export const BUNDLED_OVERHEAD = 96;

export interface Leaf {
  readonly id: string;
  readonly payload: Buffer;
  readonly void: boolean;
}

/** What a payload counts toward MAX_BUNDLE_BYTES. */
export const bundledBytes = (payload: Buffer): number => payload.length + BUNDLED_OVERHEAD;

/** The end of a bundle's signed bytes: the count, and the root of RFC 6962's tree. It needs at least one leaf. */
export function countAndRoot(seed: Uint8Array, leaves: readonly Leaf[]): Buffer {
  // Each salt is its leaf's index, encrypted under the seed. That is the stream of counter mode from zero.
  const salts = createCipheriv("aes-128-ctr", seed, Buffer.alloc(16)).update(Buffer.alloc(16 * leaves.length));
  const head = Buffer.alloc(1 + 16 + 1 + 16);
  let level = leaves.map((leaf, i) => {
    salts.copy(head, 1, 16 * i, 16 * (i + 1));
    head[17] = Number(leaf.void);
    uuidBytes(leaf.id).copy(head, 18);
    return createHash("sha256").update(head).update(leaf.payload).digest();
  });
  const node = Buffer.alloc(1 + 2 * 32, 1);
  while (level.length > 1) {
    const below = level;
    level = [];
    for (let i = 0; i + 1 < below.length; i += 2) {
      below[i]!.copy(node, 1);
      below[i + 1]!.copy(node, 33);
      level.push(createHash("sha256").update(node).digest());
    }
    if (below.length % 2 === 1) level.push(below.at(-1)!);
  }
  const count = Buffer.alloc(4);
  count.writeUInt32BE(leaves.length);
  return Buffer.concat([count, level[0]!]);
}
