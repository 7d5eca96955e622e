# One bad byte at a trim made later ranges `trimmed` for good

Found on release 0.6.0 by a model that had not written the code.

## How it showed

One byte of an old record went bad on a follower, and a trim passed it before the scrub did. The follower mended the record at once. From then on it answered `trimmed` to every range by the IDs' time, also after a restart, while its peers served those ranges.

## Cause

`Reader.timesThrough` took any failed read for records of unknown times, and the upkeep stored that in place of the whole summary. A passing `EMFILE` would have done the same. A peer was asked only if the summary ended before the log's start.

## Fix

A summary now ends before records that cannot be read, with an `UnfinishedError` that holds the cause, and the upkeep tries again each second. Meanwhile their files stay, and a range that depends on them gets `repairing`. Only records that are gone, because their file is deleted or their damage was given up, are taken to be of any time. Damage is given up only after each peer in reach has been asked for its summary.

A validator whose summary has such records keeps asking its peers for a better one: each peer every five seconds, or every hour if that peer's has them too. So a summary that 0.6.0 spoiled is mended after the upgrade.

## What else was weighed

| Option | Why not |
| --- | --- |
| Use the index's summary of the whole block | A trim cuts the block, so its counts of undated records would be wrong. The index may also lack it. |
| Only try again | If the peers have deleted the record, it is never mended, and the disk would fill. |
| Ask a peer once | One that is as ignorant, or a crash before the answer, leaves the summary spoiled. |

## Where else the mistake was

- An archive's first manifest stored the same fallback as `times_before`, after a failed read or over 128 MiB of unindexed records. The round now fails, and reads without that limit.
- A restore kept an old summary if one request to the bucket failed. It now fails, unless the object is damaged.
- `Index.passesBacklog` ignored a failed read, but [it is deleted](../the-horizon-guesses-nothing.md). The script for that still ends in `too_old`, with or without its bad read, since it sets `--remember-ids 0`, which only a lab allows.
- The index of times stores nothing for a block that it cannot read, which is right.

## Cost

A trim's files wait for the repair. If every validator's summary is unknown, each fetches one checkpoint from each peer an hour.

## Tests

`TestOnlyRecordsThatAreGoneAreTakenToBeOfAnyTime` and `TestTimesThatWereSavedAsUnknownAreAskedOfEachPeer`.
