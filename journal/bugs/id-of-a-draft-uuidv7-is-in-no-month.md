# An ID in a draft's layout of UUIDv7 was in no month

Found on release 0.6.0 by a model that had not written the code.

## How it showed

An early draft of UUIDv7 had seconds in the first 36 bits, so such IDs read as dated about 2200. They committed, and a read of every month left them out and exited with 0, even with `--undated include`.

## Cause

Filters believed any year. Seconds in the place of milliseconds, or a clock that was never set, give 1970 and did the same.

## Fix

An ID that is dated before 1971 or after 2099 is a *stray*, and is undated in any range that does not hold that date. Summaries keep their form, and show a stray by its interval, so those of earlier releases are read rightly too. They cannot count strays. So a search reads each block that has one, and a page that passes trimmed ones has `undated_unknown`, for which `weir read` exits with 6. At first it did not if the read also had `--since` or `--until`, as another such model showed. Now it does with any range by the IDs' time, which `TestEveryRangeOfIDsFailsPastDeletedRecordsThatMayBelongToIt` checks.

| Option | Why not |
| --- | --- |
| Refuse such IDs | Gateways that work today would stop, and the stored ones would stay hidden. |
| Count them as undated in summaries | Old summaries would disagree with the records, and a salvage could no longer bar those IDs by their times. |
| Judge an ID by its distance from the record's `time` | A month's content would then depend on the validators' clocks. |

## Strays that 0.6.0 trimmed

A summary of 0.6.0 does not say whose strays it has. The first fix knew such a summary by its having no gateway's bit at all. Another such model showed that one random ID at a second gateway, before or after the upgrade, then made a read of the first gateway's month pass its trimmed stray in silence.

A summary that notes all its strays' gateways now says so, by spelling its version in two bytes. Strays in any other may be any gateway's, and a merge keeps that. Release 0.6.0 reads that spelling, and drops it when it adds to the summary, which is just when it stops being true. A new version would be unreadable to 0.6.0 during an upgrade. To ignore the bits would let one gateway's stray fail every other's months.

## Cost

A range by the IDs' time reads every block with a stray. Once 0.6.0 has trimmed a stray, reads of every gateway's months are told of it.

## Tests

`TestAnIDOfAnUnlikelyDateIsUndatedInAMonth`, `TestATrimmedIDOfAnUnlikelyDateIsNotPassedInSilence` and `TestAStrayThatAnEarlierReleaseSummarizedMayBeAnyGateways`. One older test of the index had IDs of 1970, and now has them in 2027.
