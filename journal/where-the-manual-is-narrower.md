# Where the manual of 0.6.0 says less than that of 0.5.0

A weaker promise is no fix. So we compared the manual's changed sentences with the list of promises that 0.5.0 made. The model that had made some of those changes did this, by reading.

In four places, two pages of 0.5.0 disagreed, and the manual now follows the one that the product kept.

| One page said | The other said | The manual now |
| --- | --- | --- |
| After a backup, no restore can undo a month. | `--manifest` restores an earlier moment, and a salvage loses records. | A full restore keeps the month. |
| A line whose void commits never will. | A restore can undo an acknowledged write, and so a void. | It never will in this epoch. |
| `target_delay` is about the longest wait. | With syncs of 25 ms, the mean wait is 235 ms. | It is the aim for fast disks. |
| A tail that is cut off falls silent. | A tail sends an empty line every five seconds. | It sends only empty lines. |

One ability was taken away. A position with no epoch meant epoch 1, and is now refused once a log has had two epochs. [It could skip records](bugs/bare-position-passes-into-another-history.md), since a validator cannot tell which history it came from. The changelog has the upgrade step.

Three narrower sentences describe bugs that are open, and each is among the README's known issues.

- [A resting connection](bugs/resting-connections-outgrow-an-edges-memory.md) can take six times the memory that was promised.
- [librdkafka](bugs/quiet-kafka-partition-is-called-trimmed.md) can be told of a trim that took nothing of its partition.
- [A void from before an outbox's upgrade](bugs/void-of-a-410-calls-a-paid-transfer-cancelled.md) does not prove that the transfer is unpaid.
