# A signature on the order

**Problem.** A write's signature covers the log, the gateway, the ID and the payload. So a proxy or an edge could turn an ordered request round, drop its `order`, or pass on a refund without its charge.

A write that is signed as the manual of 0.6.0 says is a valid unordered write, byte for byte, and those must keep committing. So no rule at a validator can protect that write. Every fix has the gateway sign in another way, which it must choose beforehand. It cannot learn that from an answer, since the proxy writes the answers.

## Options

| Option | Result |
| --- | --- |
| Bundles as they were | They fix the order within one bundle. But a proxy can swap two bundles. It can also strip `"bundles": true` from the answers, or answer `unbundle`, and the clients then sign each write singly. |
| A further signature on each request, and a key that is registered as needing it | Sound, and not built. It needs a field in three encodings, replicated state, and a check for each request. An edge sends a large request in steps, which that signature would not survive. |
| Each write names its forerunner | Sound, but the record must store that ID for its readers. |
| **A bundle's seed names its place** | Chosen. The seed is already signed and stored, and a bundled record does not verify singly. So there is no new field, state or format, and readers' checks are unchanged. |

## The two marks

The seed is a hash of the sequence, the bundle's offset and the epoch. That alone was our first design, and it has two holes.

1. A proxy drops `order`, and the bundle commits as an unordered one. So the seed begins with a mark, and a marked seed is taken only at its place.
2. A proxy fills the offsets before a refund with replays of old records, which count as having gone through. So the sequence has a mark too, and takes only bundles that name their places in it. The leader keeps sequences by gateway, so another's key cannot fill them.

The sequence has 90 random bits and is not stored, so a seed tells nobody another's. Both rules are stateless, and run before the signature is checked. They refuse with `unbundle`, which is not final, since the writes may be sound.

## The choice is in the key file

That reaches the outbox, `weir write` and both clients with no flag. It is off by default because it needs bundles, which need every verifying reader upgraded. Naming places whenever bundles happen to be allowed would protect nothing, since a proxy can talk such a client out of bundles.

## What it costs, and what is left

A bundle costs one more SHA-256 block at each end. A retry is in a new sequence, so its seed differs, and the leader looks up each of its IDs where an exact repeat takes one lookup. A lone write stores a seed. We did not time these.

A proxy that falsely calls the charge committed gets the refund in a new sequence. That is a forged answer, which can as well lose a payment, and only TLS to a validator prevents it.
