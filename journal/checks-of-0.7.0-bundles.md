# Checks of bundles and legs

A model that had not written the code made these checks.

## The manual

It wrote [a verifier in Python](../examples/python/verify.py) from the manual before it read any code. The tree, the salts and the signed bytes were right at the first try. The manual lacked only the form of a gateway's `keys`. A test now runs that program on a real log with voids, a rotated key and a bundle across a page's end. It fails a changed, dropped, doubled or exchanged record even when the indexes and counts are made to fit.

## A first leg alone read as paid

A repeat with only a transfer's first payload was a duplicate to the log. Both clients called it committed, and another outbox stored it as a plain payment, which it could pay alone after a restore.

| Option | Fault |
| --- | --- |
| The outbox looks up every duplicate | Two outboxes with one backlog would double their lookups, a trimmed record cannot tell, and the clients stay wrong. |
| A mark in the bundle's seed | It takes bits from the salts, or else a random seed sets it by chance. |
| A new signed and stored field | Every parser, both clients and the vectors would change, to say what the IDs already say. |
| **Validators count the legs as part of the first record's content** | It costs one hash for each bundle that is unpacked. |

We chose the last. A record begins a transfer if the next ID in its bundle is its leg's. The count goes into every comparison, and into the sealed digest, which is unchanged for any record without legs. That also protects an outbox of 0.6.0, and callers of the plain API. The clients no longer make up a conflict from two `unbundle`s.

## Legs that held back a whole outbox

An outbox stored legs although its gateway was not allowed bundles, and every later transfer then waited. That was so even in an unordered outbox, and after another outbox had cancelled them. To pass them would break the order, and a final refusal would be untrue, since another outbox may yet pay them.

A check-in now says whether bundles are allowed, and a new transfer with legs gets a 503 while they are not. Legs that were taken all the same, in an outage or behind an edge of 0.6.0, go the way of a transfer that is too large for a proxy. They are looked up and named, and an unordered outbox passes them.

## Smaller finds

- An outbox had three seconds to look up all of another's legs, one after another. At 30 ms from the log it never answered a `GET` for over 100. Each leg that it finds now renews that time. More lookups at once would gain little, since a validator rations them.
- `Put` had become variadic, which broke any interface or function value that names it. It has its former signature again, and `PutItem` takes legs.
- A counter cannot be the ID of a transfer with legs, since the legs' IDs may then be neither UUIDs nor counters. The manual now says so.

## What held

| Tried on real processes | Result |
| --- | --- |
| 1,500 transfers of one to four legs, with a key retired under the backlog of two outboxes | Each was whole, and in the log once. |
| A salvage that lost a fifth of them or more | No bundle was parted, and all were paid again. |
| Repeats after a trim, and after their IDs were forgotten | The same legs got 200 and others 409, and later both got 410. |
| A first leg alone, at an outbox of 0.6.0 | 409 |
| 4,000 transfers at two outboxes at once, in opposite orders | Both were done in about half a second. |
| Bundles turned off while the answer to some legs was lost | The outbox found them, and went on. |
| A rush on disks of 2 MiB/s with a killed leader, and up to 301 legs a transfer | The order held. The outbox got 387 records a second, and each unbundled heavy gateway 346. |
| 2,301 legs repeated at another outbox in a rush | 200 within 50 ms, from cached records. A cold disk was not tried. |

The whole simulation now rotates and retires keys, and checks that no later record has a retired one. 360 new seeds passed with that.

The tests that were adapted for these features are as strict as before. Undoing the lookup of earlier rows, the passing of payments, or the memory of a pass that has yielded each fails a test.

An outbox of 0.6.0 that is asked to `GET` a transfer with legs still knows only the first. So upgrade all of a gateway's outboxes before giving any transfer legs.

## Readers and writers of 0.6.0

The program of `744a7fa4` ran against three validators at level 6. Its bench wrote, resent, looked up and tailed over HTTP and over gRPC for 4 s each, and every promise held. Its `weir write` committed 9,000 lines, a third of them after their gateway was allowed bundles. Its `weir tail` then printed the same 12,000 records as this release's, over both interfaces, though 2,744 of them were in bundles.
