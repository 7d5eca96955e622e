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

The first [was mended later](bugs/change-of-leader-proves-a-guess-at-capacity.md), since a pause of half a second could fail it. It gave the same times before these changes. By calculation, they are the 1.2 MiB that a new leader lets queue on disks of which it knows nothing (`guessedQueue`), which takes 3 s at that script's 0.4 MiB/s. We did not trace why some runs queue less.

## A second look at the margins

We looked for the next chance failure among the scripts of `test/known`. We read nearly all of them, and made about 640 runs that logged both sides of each comparison, and each wait beside its limit. Three to five heavy scripts shared six cores, where CI gives each four or eight. One pass over 27 of them also stopped all of a script's processes for 0.2 to 0.5 s, about every eight seconds. So these conditions are harsher than CI's, but most scripts ran too few times to rule out one failure in a hundred.

### What failed, or nearly

| Script | Runs | Failed | Cause | End |
| --- | --- | --- | --- | --- |
| `new-writes-pass-for-resends` | 9 before the fix, and 9 after | 3, and then none | One pause raised the leader's estimate of a lookup's time from about 1 ms to 22. | [The product is fixed.](bugs/pause-passes-for-slow-lookups.md) |
| `remembered-rush-floods-disks-that-come-back-slower`, shortened | 46 | None, but up to 3.9 s of its 4 | A new leader's first queue was three seconds of those disks, and a change of leader lifted even that limit. | [The product is fixed](bugs/change-of-leader-proves-a-guess-at-capacity.md), and 13 runs took at most 2.4 s. |
| The same script's restart | 54 | None passed 4.5 s, but they took 1.2 to 3.3 s | We take it that a start syncs what the kill left unsynced, on the slow disk. | That check of the set-up is now `need_luck`. |
| `lagging-validators-each-give-a-flooder-a-share` | 11 | 1, with 2.6 shares against 2.5 | Eleven scripts shared the cores. Answers took 500 ms in place of 120, and obedient gateways got 38 writes a second in place of 61. | None. The seven runs in which those got over 50 gave 1.0 to 1.5 shares. |

### The thinnest margins of the rest

None of these failed.

| Script | Runs | Worst | Limit |
| --- | --- | --- | --- |
| `large-writes-shut-out-an-urgent-gateway` | 6 | 4.8% refused with pauses, and none without | Under 5% |
| `replaying-readers-crowd-out-writes` | 2 | 1,493 writes a second with pauses, and 1,567 without | Over 1,440 |
| `slower-syncs-go-unnoticed` | 2 | 78% with pauses, and 85% without | Over 72% |
| `leader-that-loses-packets-keeps-the-lead` | 4 | 97% committed | Over 85% |
| `resting-connections-outgrow-an-edges-memory` | 2 | 319 MiB | At most 384 |
| `catch-up-holds-a-rush-to-a-calm-days-guess` | 3 | 1,953 writes a second at its end, and 103% of that early | Over 1,500, and 65% |
| `repeat-at-the-end-multiplies-an-ordered-share` | 5 | 1.43 shares | Under 2 |
| `urgent-flood-sends-a-few-thousand-away-too-long` | 2 | 1,922 writes a second | Over 1,200 |
| `flooder-gains-after-an-outage` | 6 | 4.1 more writes a second than an obedient gateway | At most 10 |
| `forgeries-at-an-edge-count-against-their-victim` | 5 | No write refused, of only 25 and 66 | Under 10% and 7% |
| `disks-that-fill-in-a-rush-never-forget-ids` | 6 | Writes resumed after 11 s | 90 s |
| `merge-with-no-room-keeps-expired-ids` | 2 | Writes resumed after 7 s | 70 s |

The other heavy scripts of fixed bugs ran one to six times each, and passed. Fourteen heavy scripts of open bugs ran once or twice, and each was set up. We did not repeat the three largest, which are those of a far validator, of many files and of a region that falls behind.

### Set-ups that need luck

None of the eighteen scripts that used `need_luck` missed, in 90 runs. Seven of them ran ten times or more, and the rest one to four times. `voter-that-stops-at-a-promotion-lets-snapshots-undo-it` needed a second of its eight attempts once in ten runs. We changed none.

### Light scripts whose length varies

| Script | Seen | Why |
| --- | --- | --- |
| `slow-voter-stops-every-election` | 6 to 33 s in 115 runs, against a limit of 70 | The slow voter's first vote waits behind its start, and takes four syncs where the election allows three to four and a half. If that voter then wins, it hands over before its successor's disk is proved, which costs one more election. |
| `archive-never-catches-up-on-a-slow-link` | About 75 s in eight runs, against 300, and once 67 s longer in CI | We did not see the longer one again. Its report says that each validator may send the first slow round. |
| `unordered-outboxs-payments-lose-to-a-void-after-a-restore` | 14 or 59 s, against 120 | Not traced |

The first could be shortened if an election's wait grew with the needed disk's delay, as it now shrinks with it. We did not try that.

The 29 short scripts that are new or changed since `6df7c7f1` ran six times each, and none failed.
