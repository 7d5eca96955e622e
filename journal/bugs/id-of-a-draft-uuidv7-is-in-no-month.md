# An ID in a draft's layout of UUIDv7 was in no month

Found on release 0.6.0 by a model that had not written the code.

## How it showed

An early draft of UUIDv7 had seconds in the first 36 bits, so such IDs read as dated about 2200. They committed, and a read of every month left them out and exited with 0, even with `--undated include`.

## Cause

Filters believed any year. Seconds in the place of milliseconds, or a clock that was never set, give 1970 and did the same.

## Fix

An ID that is dated before 1971 or after 2099 is a *stray*, and is undated in any range that does not hold that date. Summaries keep their form, and show a stray by its interval, so those of earlier releases are read rightly too. They cannot count strays. So a search reads each block that has one, and a page that passes trimmed ones has `undated_unknown`, for which `weir read` exits with 6.

| Option | Why not |
| --- | --- |
| Refuse such IDs | Gateways that work today would stop, and the stored ones would stay hidden. |
| Count them as undated in summaries | Old summaries would disagree with the records, and a salvage could no longer bar those IDs by their times. |
| Judge an ID by its distance from the record's `time` | A month's content would then depend on the validators' clocks. |

## Cost

A range by the IDs' time reads every block with a stray. A trimmed summary of 0.6.0 does not say whose strays it has. If it also has random IDs, a read of one gateway's records can pass that gateway's trimmed strays unwarned.

## Tests

`TestAnIDOfAnUnlikelyDateIsUndatedInAMonth` and `TestATrimmedIDOfAnUnlikelyDateIsNotPassedInSilence`. One older test of the index had IDs of 1970, and now has them in 2027.
