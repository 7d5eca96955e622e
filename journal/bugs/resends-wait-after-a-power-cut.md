# Resends wait after a power cut in a rush (open)

Found by the project's own checks of release 0.3.0.

## How it showed

All validators lost power in a rush. Resends of writes from 15 s earlier were then refused with `lookups_busy` for about 20 s.

## Cause, and what was tried

In a rush the index of the newest records is held in memory, and after a power cut it must be read from the log again, on a disk that the rush still fills. We tried writing it at once, which [costs 6% of a JSON rush](../a-horizon-for-ids.md). Then 387 attempts a second got `lookups_busy`, against 962, and 99 resends were answered, against 4, at a p99 of 13.5 s. Each lookup still reads cold pages behind the log's syncs. That mends too little for its price, and was undone. Reading faster cannot meet the script either: what was held covers about 80 MB of log, which is 20 s of the whole disk.

Nor could a whole index meet it. Each of the script's 80 resends a second needs at least one cold page of the log, which is 320 KiB/s. The manual promises that lookups take a thirty-second of a rush's disk, which here is 128 KiB/s.

## Test

`test/known/bugs/resends-wait-after-a-power-cut.py` shows it.
