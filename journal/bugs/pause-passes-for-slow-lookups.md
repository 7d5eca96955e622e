# One pause made the leader take its lookups for slow

A model that had not written the code found it by repeating `new-writes-pass-for-resends` on crowded cores, and with pauses.

## How it showed

That script allows no new write to get `lookups_busy` in a storm of resends. One write did in three runs of nine, of which two had pauses of 0.2 to 0.5 s.

## Cause

A filter takes a few new IDs for known ones, and those wait one turn of the storm's 200 gateways for a lookup. A write is refused if that wait is expected to pass 250 ms, which takes a lookup time of 10 ms. The usual time was 0.3 to 1.5 ms. But a pause lengthens all eight running jobs, and each counted in full toward the mean. In the traced failure the mean had jumped to 22 ms.

## Fix

A job counts as at most three times slower than the mean. One pause then raises the mean 2.6 times at most, and lookups that stay slow are still learned in a few rounds.

## What else was weighed

| Option | Verdict |
| --- | --- |
| Never refuse a gateway's only lookup on the estimate | When thousands of gateways each resend one write, they would wait a second for their refusal. |
| Let gateways that are not resending go first | That is better, but only the index knows which those are. We did not try it. |

## Cost

When lookups become 40 times slower at once, it takes about four rounds of jobs to learn that. Meanwhile some writes wait up to a second before they are refused. Cores that stay crowded can still get such a write refused, and it commits on a retry.

## Test

`TestAPauseDoesNotPassForSlowLookups` fails without the fix.
