# Write-out

**Problem.** A write waits out the sync in progress, and then all of the next. With *write-out* (`sync_file_range`), bytes go to the device as they come, and a sync adds only its fixed cost. By calculation that lowers the floor of the wait by more than half.

It was built in `78a61a3`, and removed in `23a0d60`. The lab's disk charged a write-out for its bytes and for one request. Each figure is one run of 12 s of rush, with nine validators.

| Disk | Without: goodput and p99 | With |
| --- | --- | --- |
| The reference disk, modelled | 43,707 at 91 ms | 44,881 at 107 ms, with 320 ms in the onset and a tenth more CPU |
| 25 ms syncs, modelled | 35,512 | 37,986 |
| Really capped at 11 MiB/s, on separate machines | 43,605 at 137 ms, and 43,559 at 119 | 43,237 at 152 ms, and 43,447 at 112 |

A probe of the real disk alone explained the last row. Just under the cap, write-out took the p99 of a sync from 91 to 62 ms. Over the cap, which is where a rush holds it, it went from 102 to 110 ms and lost 1% of the bytes.
A throttle is no serial device: it passes a large sync at once while its quota lasts, so there is no transfer time to hide.

**Declined.** It gained only on the model. It cost 200 lines, one more way in which a power cut can fall, and requests that a cap on operations counts. Letting the validators sync in turn was not built, since it gains only with write-out.

Two aims depended on it, and are missed: a p99 of 50 ms at 43,100 writes a second, and of 11 ms at normal load.
