# Voids and derived IDs, as the log sees them

Transfers were doubled or misreported because an ID, or the decision to cancel, lived in one folder. The log now gets both from any sender. These are the validators' decisions.

## A derived ID has no mark

A mark would have let the log raise a gateway's limit at its first derived ID, and so bar repeats from before the upgrade. We dropped it for two reasons.

It costs hash bits. These are the calculated years between collisions for one gateway at a million transfers a second:

| Hash bits | Times in milliseconds | In whole seconds |
| --- | --- | --- |
| 73, chosen | 600,000 | 600 |
| 58, with a mark of 16 bits | 18 | 0.02 |

It also comes too late. Outboxes upgrade first, so the first derived IDs commit under validators that know no mark. The log therefore notes only when it reached level 4, and the outbox declines unknown references from before then. One fixed bit keeps derived IDs apart from those of old outboxes.

That needs old outboxes to stop at level 4. They name no release, so the ingress knows one by its marked IDs and its undated reports. Going by the mark alone would stall one ordinary ID in 65,536.

## A void is a column that most batches lack

| Form | Cost in a batch with one void | Without |
| --- | --- | --- |
| A special length | 19 bits a record | none |
| A flag in the key's version | 10 bits a record | none |
| A column of its own behind a flag, chosen | 1 bit a record | none |

A sealed ID needed no new format. A void's digest is made under its own key, so one more hash tells whether a void holds the ID.

## IDs outlive their records by seven days

An ID is too old only once a later one of its gateway is forgotten. With two outboxes and no renewal, that delay is the longest that one may lag. It costs 24 bytes an ID, which is 360 GB at 25,000 a second (calculated).

At first a void was forgotten like any ID. The black-box check, which remembers IDs for no time, then left 17,202 of 35,936 transfers `too_old`: an outbox sends voids ahead of its backlog, and they became limits. With seven days, the same would have stranded a sole outbox that cancelled a transfer and then went offline. A void now raises no limit, and is kept until one passes it.

## Raw hashes are refused

The index used to guess, from each gateway's IDs, whether it sent hashes. No guess covers a gateway that sends both kinds. Seven raw hashes in eight now fail on the first day. Counters stay, because the manual allowed them and none reads as dated. The leader judges, after the lookup, so that a retry of an older hash still gets its position.

Without the guess, a log that is held below level 4 by such a gateway would turn its hashes into limits. So this release forgets nothing more until level 4.

## A retired key gets one answer

It used to get receipts for its own records, which needed each record's key, and that is lost in a trim. IDs can now be guessed, so the ingress answers before any other work. We overlooked that those writes carried the report of what waits behind the key. A check-in carries it now.
