# What no fix can prevent

Each of these was a known issue, and was argued to be a limit. [Two of the arguments fell](#an-attempt-to-refute-these), so those are known issues again. Each argument gives two histories that the deciding program cannot tell apart, and allows any new field, wait or refusal that still lets the harmless history go on by itself.

## Snapshots answer a writer that has missed a growth

[The proof, and an attempt to refute it,](snapshots-from-before-a-growth.md#what-remains-and-why-no-fix-exists) hold for a replacement too: the old folders and the writer are byte for byte as after a power cut. What can be mended afterwards now is. Outboxes look their answers up, and both clients say that nothing was kept. A write whose ID the log has forgotten by then can be neither confirmed nor safely sent, since a forgotten payment and a missing one look the same.

## A writer that has never met the new epoch

It sends the same bytes to the old cluster whether or not a restore has happened elsewhere, and [hears the same](epochs-in-order.md#an-attempt-to-refute-that).

## A repeat in the usual spelling, at a gateway that has declared none

An outbox of 0.6.0 takes a reference in capitals, and is cut off. A new outbox gets it in small letters. In the other history there is no old outbox, and the log and the new outbox are the same, so it must pay. The old one then returns with an ID that is a hash, which the log cannot relate to the first.

The log could refuse that write only by refusing all that state no spelling, which is every plain writer. The new outbox could void every other spelling first, but spaces and Unicode make those endless. It could refuse all such references until a declaration, but that stops the harmless history, which is nearly every gateway's.

A lookup would catch the narrower case in which the first payment is in the log already. But nothing dates the last old outbox, so it would cost seven lookups for each UUID of every gateway, for ever. A declaration gives that date, and turns the lookups on.

## A sale from before derived IDs, dated past the upgrade

Its record has a random ID and a payload, and release 0.4.0 stored no time for it. A folder that lacks the reference sees the same log and the same request whether that is the repeat, or a new sale with that payload. If it ever pays the new sale, it pays the repeat.

- A wait of any length is beaten by a clock that is further ahead.
- The folder that has the reference cannot bar the derived ID, which needs the time.
- The references could be shared, but nobody can know that all folders have given theirs. That release registered no outbox, and prunes and trims hide what the rest had paid.

A day's wait at every upgraded folder would catch the commoner clocks, as it does at an empty one. It would stop every gateway for that day, and [would not end the case](bugs/fast-clocks-repeat-at-another-old-folder-pays-twice.md).

## A transfer that another outbox pays first

An outbox that gets a `PUT` while the first is cut off cannot tell whether the first holds that transfer behind others, or is lost. If it ever pays in the second case, it passes them in the first.

## An attempt to refute these

A model that had not written the arguments tried each. A proof must cover the whole of the issue that it removes.

| Argument | Verdict |
| --- | --- |
| A writer that has missed a growth | It stands. The one thing that could differ is a forgotten ID, and a payment that the log has forgotten looks like one that it never had. Remembering IDs for ever removes that, and is a setting. |
| A writer that has never met the new epoch | It stands. But `weir write` [could forget that it had](bugs/write-command-forgets-its-last-epoch.md), which is fixed. |
| An undeclared spelling | **It covers only an old outbox that is cut off.** Usually the first payment is in the log, so the two histories differ, and the argument falls back on a cost. It also says nothing of a restore that loses the declaration. The row is back, with a script for the usual case. |
| A sale dated past the upgrade | **It covers only a clock of any lead.** Elsewhere Weir takes a caller's clock to be at most five minutes fast, and the script's is three. If every upgraded folder refused unknown names from the first ten minutes after the upgrade, that case would end, and new sales would go on by themselves after it. The row and its script are back. |
| A transfer that another outbox pays first | It stands. |

Neither fix is built. The first needs a date after which no old outbox writes, or else seven lookups for each UUID. The second lengthens an outage that is already planned, and changes every test of that upgrade. [A further attempt](the-last-four-losses.md) weighs both again.
