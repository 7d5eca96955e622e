// IDs that follow from a transfer's reference and time. It is api/derive.go.

import { createHash } from "node:crypto";

const REFERENCE_DOMAIN = "weir-reference-v1\0";
const END_MS = Date.UTC(2100, 0);
const FIRST_ULID_MS = Date.UTC(2020, 0);
const ULID_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const ULID = new RegExp(`^[${ULID_ALPHABET}]{26}$`, "i");
// A row of decimal digits is an order number.
const UUID = /^(?:[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|(?!\d+$)[0-9a-f]{32})$/i;
const UUID_V7 = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;

/**
 * Returns the ID of the transfer with this reference, created at this time. Every program,
 * host and outbox derives the same, so none need store it. Another time makes another transfer.
 * The time may be left out if the reference is a UUIDv7 or a ULID, which has one of its own.
 *
 * A database may give a reference back in another spelling, which would be another transfer. So this takes UUIDs only in
 * small letters with hyphens, ULIDs only in capitals, no space at either end, and only text in NFC. With `exact` it takes
 * any spelling, and gives the same IDs. That is safe only if the reference never changes by a byte.
 */
export function deriveId(reference: string, created?: Date, { exact = false }: { exact?: boolean } = {}): string {
  // Hashing would quietly replace half of a surrogate pair, and so give two references one ID.
  if (typeof reference !== "string" || reference === "" || /\p{Surrogate}/u.test(reference)) {
    throw new TypeError("reference: must be a string that is not empty, with no lone surrogate");
  }
  if (!exact && respell(reference) !== reference) {
    throw new RangeError(
      `reference: ${JSON.stringify(reference)} is another spelling of ${JSON.stringify(respell(reference))}, and a database that turns one into the other ` +
        "would make a repeat into a second transfer. Use the latter only if this transfer was never sent. Otherwise keep it and give { exact: true }",
    );
  }
  const id = Buffer.alloc(16);
  id.writeUIntBE(createdMs(reference, created), 0, 6);
  createHash("sha256").update(REFERENCE_DOMAIN + reference).digest().copy(id, 6);
  id[6] = (id[6]! & 0x0f) | 0x70; // the version
  id[8] = (id[8]! & 0x3f) | 0x80; // the variant
  id[11] = id[11]! | 0x80;
  return hyphenate(id.toString("hex"));
}

const hyphenate = (digits: string) => digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");

/** Gives the usual spelling, as api/spelling.go does. */
function respell(reference: string): string {
  const text = reference.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "").normalize("NFC");
  const inner = text.replace(/^\{(.*)\}$/, "$1");
  if (UUID.test(inner)) return hyphenate(inner.replaceAll("-", "").toLowerCase());
  return referenceMs(text) === undefined ? text : text.toUpperCase();
}

function createdMs(reference: string, created: Date | undefined): number {
  // A number may count seconds, and a string with no zone would mean another time on another host.
  if (created !== undefined && !(created instanceof Date)) throw new TypeError("created: must be a Date");
  const own = referenceMs(reference);
  const ms = created?.getTime() ?? own;
  if (ms === undefined) {
    throw new TypeError("created: give the time at which the transfer was created, unless its reference is a UUIDv7 or a ULID");
  }
  if (!(ms >= 0 && ms < END_MS)) throw new RangeError("created: must be a valid date in the years 1970 to 2099");
  if (own !== undefined && own !== ms) {
    throw new RangeError(`created: the reference is dated ${new Date(own).toISOString()}; give that time or none`);
  }
  return ms;
}

function referenceMs(reference: string): number | undefined {
  if (UUID_V7.test(reference)) return parseInt(reference.slice(0, 13).replace("-", ""), 16);
  // A ULID has no version by which to tell it from an order number, so it needs a letter and a likely year.
  if (!ULID.test(reference) || /^\d+$/.test(reference)) return undefined;
  const ms = [...reference.slice(0, 10).toUpperCase()].reduce((sum, digit) => sum * 32 + ULID_ALPHABET.indexOf(digit), 0);
  return ms >= FIRST_ULID_MS && ms < END_MS ? ms : undefined;
}
