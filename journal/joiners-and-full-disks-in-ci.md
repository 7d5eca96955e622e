# Two jobs that refused a landing, and the margins of the rush scripts

All runs here were made on a shared machine of 32 cores, at loads of 75 to 270.

## A joiner in the test of two releases

`TestTwoReleasesOutlastFaultsTogether` wipes a follower in a rush, once under each release's leader. An [earlier change](occasional-failures.md#the-second-full-run-at-0f98b8de) gave a far joiner under the old leader a faster disk from its start. That let a joiner pass whose writes cost twice as much.

**Under the new leader** the disks are equal, and the joiner gains. Started 8 s late, it joined 43 to 45 s after its start in three runs of three. `TestAJoinerFarBehindCatchesUpInARush` now holds that in the simulation. A joiner that was away for 15 s needs 51 to 58 s there in twelve seeds. With the rule of 0.6.0 it has not joined after 75 s.

**Under a leader of 0.6.0** nothing holds back for a joiner that is over eight seconds behind. One that began 240,000 records behind had gained 14,000 after half a minute. So the test judges its pace on the equal disk: since its first record, it must have taken in 0.8 of what the cluster wrote, over at least 80,000 writes. Only then, and only if it is still over 40,000 behind, does it get a faster disk for the rest. A nearer one gets no help, and all of it must fit in the same minute.

The pace is a ratio of two counts, so a slow host lowers both. It is measured at the joiner's steps, which are seconds apart, and from the start, so one pause of the joiner only delays the verdict.

| Joiner's disk | Pace | Result |
| --- | --- | --- |
| Equal | 1.02 to 1.29 | Passed 40 runs of 40, and two with late starts. The last 20 had every change described here. |
| Half as fast, which doubles the cost of its writes | 0.58 | Failed, in the one run |

Those runs shared two cores with the next script. The thinnest margin is under the new leader, where ordinary runs needed 12 to 40 s of the 60. It depends on how long the log is by then. In one trace the leader gave no slack for the first 17 s, because it measures what the joiner has applied, and that lags its log by two long syncs. Measuring the log would save about ten seconds. We did not try it, as pulses carry no position of the log.

### A lead

Our first simulation had a page cache of two seconds of the log. There the joiner's sources paid for every read, one of them fell 19 s behind, and the joiner did not gain, so the slack ended. A true cache holds far more, and we have not seen this on real processes.

## Disks that fill

`disks-that-fill-in-a-rush-never-forget-ids` filled each disk once. Trims that were still due, and the log that had been kept for a lagging peer, then made room again. Now a filler takes whatever is freed. It leaves 160 MiB while the script checks that the disks are full, so that no single deletion lifts one over the mark, and then the 248 MiB of the first script. The trim that avoided [a fault of the product](bugs/merged-file-keeps-expired-ids.md) is gone, and that fault is fixed.

| Runs | Before the last change to the shedding | After it |
| --- | --- | --- |
| As CI runs it | 22 of 22 passed | 20 of 20 |
| `--lag`, which slows one follower's disk for 10 to 14 s | 15 of 16 | 4 of 4 |
| `--merged` | 1 of 1 | 6 of 6 |
| `--trim` and `--control` | 2 of 2 | 2 of 2 |

With no shedding, `--merged` showed the fault in three runs of three. An earlier form of it, which kept fewer records, passed three times and failed its set-up once.

That failure and the one under `--lag`, which then waited for the merges too, said that the files had not come to rest, and the second named a log file that had grown by 147 bytes. An idle validator saves its age clock after each eighth of its run. We take it that three of them, saving by turns, touched every span of five seconds. The wait now ignores the sizes of the log's files. `merge-with-no-room-keeps-expired-ids` uses the same wait, and so did this script's last version.

## The slow search for old payments

`eachOldPayment` and the script that waited for it [have gone](outboxes-send-only-on-an-upgraded-log.md), so nothing is left to fail.

## Margins of the other rush scripts

The other 23 scripts that drive a load ran at least three times each on four cores, and none failed. These margins were the thinnest.

| Script | Measured | Limit |
| --- | --- | --- |
| `remembered-rush-floods-disks-that-come-back-slower` | The slowest answer took 3.0 to 3.5 s in 11 runs of 15, and 1.0 to 1.2 s in the rest | Under 4 s |
| `replaying-readers-crowd-out-writes` | 1,581 to 1,602 of the 1,600 writes a second that it offers | Over 1,440 |
| `slower-syncs-go-unnoticed` | 85% of the disks' rate, each time | Over 72% |
| `catch-up-holds-a-rush-to-a-calm-days-guess` | 1,998 to 2,114 writes a second at its end | Over 1,500 |
| `lagging-validators-each-give-a-flooder-a-share` | 1.2 to 1.6 shares | Under 2.5 |

The first is not mended, and a pause of half a second could fail it. It gave the same times before these changes. By calculation, they are the 1.2 MiB that a new leader lets queue on disks of which it knows nothing (`guessedQueue`), which takes 3 s at that script's 0.4 MiB/s. We did not trace why some runs queue less.
