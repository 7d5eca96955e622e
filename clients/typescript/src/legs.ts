// An entry with further legs is several writes in one bundle, with one result.

import { createHash } from "node:crypto";
import { type Result, uuidBytes } from "./api.js";
import { BUNDLED_OVERHEAD, bundledBytes, type Leaf, MAX_BUNDLE_BYTES } from "./bundle.js";
import type { Entry } from "./entry.js";
import type { Outgoing } from "./flight.js";
import { sum } from "./sizes.js";

/** The ID of an entry's further leg. The count includes the payload, which has the index 0 and the entry's own ID. */
export function legId(entryId: string, index: number, count: number): string {
  const first = uuidBytes(entryId);
  const place = Buffer.of(index >> 8, index, count >> 8, count);
  const id = Buffer.concat([first.subarray(0, 6), createHash("sha256").update("weir-leg-v1\0").update(first).update(place).digest()], 16);
  id[6] = (id[6]! & 0x0f) | (first[6]! & 0xf0);
  id[8] = (id[8]! & 0x3f) | (first[8]! & 0xc0);
  id[11]! |= 0x80;
  return id.toString("hex").replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export const leavesOf = (entry: Entry): Leaf[] => [
  entry,
  ...entry.legs.map((payload, i, { length }) => ({ id: legId(entry.id, i + 1, 1 + length), payload, void: false })),
];

export const writesIn = (group: Outgoing[]): number => group.reduce((writes, { entry }) => writes + 1 + entry.legs.length, 0);

/** The entry's result, if its legs do not fit in a bundle. */
export function checkLegs({ payload, legs }: Entry): Result | undefined {
  const bytes = legs.length && sum([payload, ...legs].map(bundledBytes));
  if (bytes <= MAX_BUNDLE_BYTES) return undefined;
  const message = `make ${bytes} bytes with the payload, with ${BUNDLED_OVERHEAD} counted for each beside its own, and the most is ${MAX_BUNDLE_BYTES}`;
  return { outcome: "invalid", reason: "too_large", field: "legs", message };
}

/** Turns the results of a request's writes into those of its entries. */
export function perEntry(group: Outgoing[], results: Result[]): Result[] {
  if (results.length === group.length) return results;
  let end = 0;
  return group.map(({ entry }) => join(results.slice(end, (end += 1 + entry.legs.length))));
}

/** Keeps the commits of legs from one attempt to the next, since no one attempt may get all of many looked up. */
export function recall(group: Outgoing[], results: Result[]): void {
  let at = 0;
  for (const outgoing of group) {
    const { length } = outgoing.entry.legs;
    for (let leg = 0; length > 0 && leg <= length; leg++) {
      const held = (outgoing.held ??= []);
      const result = results[at + leg]!;
      if (result.outcome === "committed") held[leg] = result;
      else if (result.reason === "lookups_busy") results[at + leg] = held[leg] ?? result;
    }
    at += 1 + length;
  }
}

/** The weightiest of the results of an entry's legs, with the position of the first. */
function join(results: Result[]): Result {
  const first = results[0]!;
  const joined = results.reduce((most, result) => (weightOf(result) > weightOf(most) ? result : most));
  const placed = joined.reason === "conflict" && first.position;
  return placed ? { ...joined, position: first.position!, void: first.void === true } : joined;
}

function weightOf({ outcome, reason }: Result): number {
  if (outcome === "committed") return 0;
  if (reason === "out_of_order") return 1;
  if (reason === "unbundle") return 2;
  return { refused: 3, unknown: 4, invalid: 5 }[outcome];
}

/**
 * The end of an entry that must go in a bundle, for its legs or a signed order, and has twice been refused as "unbundle".
 * Once is not enough, since another sender's copy of it may have been committing just then.
 */
export function neverWhole({ message }: Result, hasLegs: boolean): Result {
  message ??= "they need a bundle, which this gateway is not allowed, or which is more than a validator may hold";
  return { outcome: "invalid", reason: "unbundle", field: hasLegs ? "legs" : "order", message };
}
