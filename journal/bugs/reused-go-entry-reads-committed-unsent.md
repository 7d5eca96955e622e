# Go's `Write` returned nil for payloads that it never sent

A model that had not written the code found it, on release 0.6.0.

## How it showed

A program kept its entries from one batch to the next, and only gave them new payloads. When the second batch was longer, every entry read `committed`, and the log lacked the reused ones' payloads.

## Cause

A call skips the entries that have committed. An entry noted which gateway and ID its result spoke of, but not which payload.

## Fix

It also notes a hash of its payload and legs. An entry with other content is sent, and gets `conflict`. Keeping the slice to compare would miss a buffer that is filled again, and a copy would double the client's memory. The hash has 64 bits and a seed that each process draws.

## Where else we looked

TypeScript's entries take their payloads once, in the constructor.

## Test

`TestAnEntryThatIsGivenOtherContentIsSentAgain` failed without it.

## Cost

One `maphash` of each payload in each call, beside its signature. We did not time it.
