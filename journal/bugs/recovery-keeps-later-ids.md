# A recovery kept what the index knew of later positions, and retries committed twice

It was found by following a lead that `weir recover` leaves damaged ID files in place, and was then shown on real processes.

## How it showed

A sole validator's log had a damaged entry, and its first derived run had a damaged footer. After `weir recover --drop-from-damage`, 200 new writes were each sent twice, and all 200 committed twice. With the run left whole, none did.

## Cause

A recovery cut the ID index only if that reached past the log's new end. It went by the runs that could be read from the first on, so a gap made the index seem short, and every file stayed.

One of them, `ids-derived-tops`, gives each gateway's highest ID through some position. The new epoch gave those positions to higher IDs, and the file then showed their retries to be new. A run that could be read again later did like harm.

## Fix

Every recovery deletes that file. It goes by the names of the runs to see whether any holds a later position, and then also deletes an unfinished transfer of such IDs.

Damaged runs of positions that the log keeps do stay. A lookup that they could mislead fails until they are rebuilt, and a folder that has lost the IDs of trimmed records is refused.

## What was tried

The first fix deleted the file only if its position was too high. The test still failed, since a file that was written with another span is passed over unread, as an unreadable one would be.

## Test

`TestARecoveryDropsLaterIDsBehindAGapInTheIndex` fails without the fix, in both its forms.

## Cost

At its first start, a recovered validator must load its filters before it knows an outbox's old IDs to be new.
