# Promises, evidence and results: the core, at `a661bcde` and `27c23733`

A model that had not written the code made these checks. [An earlier table](promises-of-0.6.0.md) covers the other promises. Each bug under "Broken" has since been fixed, but for the limit of 15 voters.

"Held" covers the clause that the evidence names, and seldom the whole promise. The host's load was about 100 on 32 cores for much of the time. Disks were the lab's model or plain folders.

## Broken

| Promises | Evidence | Commit | Result |
| --- | --- | --- | --- |
| B1 C3 C12 | `snapshot-from-before-newcomers-voted-undoes-a-growth`, four forms | `a661bcde` | **Broken**, rank 2. All four pass at `27c23733`. |
| B1 B5 C3 C16 | `snapshot-elects-a-former-leader-with-a-long-tail` | `a661bcde` | **Broken**, rank 2. It passes at `27c23733`. |
| B1 C3 C9 | `one-snapshot-undoes-a-replacement` | `27c23733` | **Broken**, rank 2 |
| F1 | `urgent-flood-silences-others-among-many-gateways` | `a661bcde` | **Broken**, rank 3. It passed once at `27c23733`. |
| F1 | `cut-inside-a-far-region-still-stalls-a-rush` | `a661bcde` | **Broken**, rank 3. That code is the same at `27c23733`. |
| A31, the runbook's removal | `runbooks-removal-stops-every-start-in-regions` | `27c23733` | **Broken**, rank 3 |
| C2 | `weir validator add` listed 17 to vote. They were not started. | `a661bcde` | The limit of 15 is not enforced, as the leads say |

## Directed examples, most of promises that were not tried before

| Promises | Evidence | Commit | Result |
| --- | --- | --- | --- |
| C32 | A new term came 28 to 60 ms after a kill, and 377 to 420 ms after a pause (four each, by polling) | `a661bcde` | Held |
| C32 | No removal without a healthy majority of the rest | `a661bcde` | Held |
| C35 | Two epochs meet, neither gives way, the status says so, and the old one commits and serves nothing | `a661bcde` | Held |
| C36 | An empty validator waits for all `peers`, joins neither of two epochs, obeys `join_epoch`, and joins the one that takes writes; a restored epoch takes no writes alone | `a661bcde` | Held |
| `77e18e16` | A vouch works just after `weir certs renew`, with no restart | `a661bcde` | Held |
| `77e18e16` | A vouch at a lagging voter works, and warns, beside an archive that is gone (at once) or hangs (20 s) | `27c23733` | Held |
| F1 | Disks went from 2 to 0.5, 3 and 1 MiB/s in a rush, and commits followed within 4 s each time (2 s samples) | `a661bcde` | Held |
| F1 | All restart in an urgent flood, and ordinary jobs then finish in 9 s, against 6 s with no saved rush (one run) | `27c23733` | Held |
| F2 F4 F6 | In those steps no light write was refused, refusals were nearly all `over_share`, and no wait passed 0.41 s | `a661bcde` | Held |
| F3 | A flooder, with or without resends, got 1.45 to 1.8 times the share of the load program's obedient gateways, and about 1.05 times after all restarted | both | Unclear: "about 1.5". The shipped client was not measured. |
| F9 | Commit delay in a rush at 2 MiB/s: 48 to 56 ms with syncs of 4 ms, 210 ms with 25 ms, and 50 to 63 ms with 0.5 ms | `a661bcde` | Held for two. The third is above the 30 ms promised (one run). |
| B5 B7 C23 C26 | A bound of 3 with ordered writes, resends and a leader's kill; a storm of resends with two kills. The log was checked. | `a661bcde` | Held |
| G10, `c7de7369` | 12 runs with cuts inside and between regions, one flapping and one of 110 s. The log was checked. | `a661bcde` | Commits always came back; see Broken |
| `d026f8ce` | `repeat-at-the-end-multiplies-an-ordered-share`: 153 writes against 151 | `a661bcde` | Held |
| B1 B2 B5 C4 C5 C27 M4 | Random changes of members that wait for nothing, among six validators, with kills, reboots, pauses and wipes, and in most runs cuts and one rollback: 291 rounds, then 396 more (149 with trims). Each round had to settle within 40 s. | both | Held. Five more runs ended early: three on faults of the script, and two when a start met a half-written `weir certs renew` and exited. |

## Checked against the record of requests

17 runs of the rig, over 1,835,523 records.

| Promises | Rule | Times at `a661bcde` | Times at `27c23733` | Result |
| --- | --- | --- | --- | --- |
| A4 | answers state the epoch | 667,370 | 355,074 | Held |
| A5 S4 | a forgery is turned away, and no other | 4,690 | 2,334 | Held |
| A5 S4 | each record is a genuine write, byte for byte | 988,481 | 308,101 | Held |
| A6 | a request that fails as a whole accepts nothing | 21,525 | 7,443 | Held |
| A7 A8 | a write gets only a listed outcome and reason | 3,600,604 | 1,509,412 | Held |
| A7 A8 | the status fits the outcome | 324,459 | 168,126 | Held |
| A7 E6 | only one attempt is told that it committed the write | 971,867 | 305,587 | Held |
| A7 | Retry-After is the hint rounded up | 225,615 | 130,356 | Held |
| A7 A8 R12 | a good write is never called invalid | 751 | 1,298 | Held |
| A9 A17 | an answer in parts has one result for each write | 155,501 | 85,451 | Held |
| A9 C14 | in parts, a refusal waits for no commit | 520,954 | 287,502 | Broke in over1, rush1; see the note |
| A9 | an answer in parts has one or two lines | 60,705 | 35,595 | Held |
| A11 A22 B2 | a page or tail starts where asked, with no gap | 36,236 | 26,295 | Held |
| A11 A27 | a filtered page moves on | 12,343 | 8,591 | Held |
| A11 | a page keeps to its limit and to the log | 47,310 | 34,327 | Held |
| A12 | a tail is never silent for over 5 s | 1,187 | 553 | Broke in n-over; see the note |
| A14 | a lookup fails only for a listed reason | 12,525 | 7,124 | Held |
| A14 | a read fails only for a listed reason | 1,147 | 267 | Held |
| A15 | a command never takes effect after a later one | 5,809 | 3,615 | Held |
| A15 | a repeat gets the first answer | 1,244 | 635 | Held |
| A22 | every page and line has a cursor | 48,506 | 34,847 | Held |
| A22 A23 | a cursor passes into a later epoch only if its record is there | 944 | 1,738 | Held |
| A22 A23 | wrong_epoch only for a cursor beyond what was kept | 153 | 232 | Held |
| A22 | a read goes on just after its cursor | 1,740 | 3,098 | Held |
| A24 A27 A29 | a filter omits nothing before next | 12,343 | 8,591 | Held |
| A24 | a filter gives only what it picks | 286,650 | 221,351 | Held |
| A26 | a record's time is when it committed | 1,248,853 | 458,005 | Held |
| A26 | times rise | 1,248,853 | 458,005 | Held |
| A28 A29 | undated records are counted, or fail the read | 11,261 | 7,896 | Held |
| B1 C3 | an acknowledged write is in the log, in its place | 1,039,178 | 327,199 | Held |
| B1 C34 R8 R22 R24 R25 V12 | a new epoch keeps what it owes and what it says | 41,672 | 69,060 | Held |
| B2 C11 | every reader sees the same records, in order | 48,579 | 34,886 | Held |
| B2 C11 | no gap | 1,304,444 | 531,079 | Held |
| B2 C11 | order follows real time | 988,481 | 308,101 | Held |
| B2 R8 | the backup holds what readers saw | 1,252,797 | 459,276 | Held |
| B2 C11 | a position has one record in each epoch | 52,928 | 71,825 | Held |
| B2 C11 | every validator ends with the same log | 18 | 27 | Held |
| B3 C12 A13 | a lookup finds every earlier acknowledged write | 47,107 | 34,569 | Held |
| B3 C12 | a read sees all that was acknowledged or read before it | 23,240 | 16,921 | Held |
| B4 C14 | a refusal comes at once | 273,602 | 200,776 | Broke in over1, rush1; see the note |
| B4 C14 | a refusal has a hint | 2,286,295 | 1,085,857 | Held |
| B5 C16 | no ID commits twice | 1,304,444 | 531,079 | Held |
| B6 C26 C27 | all ingresses together keep to the bound | 40,935 | 20,616 | Held |
| B6 C26 | the backlog keeps to its bound | 40,813 | 20,545 | Held |
| B7 B10 C28 | the backlog drains within 60 s | 11 | 6 | Held |
| B9 | one leader a term | 9,452 | 4,548 | Held |
| B11 M19 | no flood of log lines | 75 | 41 | Held |
| B12 F2 F4 | a rush refuses heavy gateways, and rarely a light one | 1 | 1 | Held |
| C2 C30 C31 | commits resume within 5 s of a minority's fault | 12 | 3 | Held |
| C3 C9 | the log never forks | 43,335 | 23,002 | Held |
| C5 | an unproved validator acknowledges nothing and serves no records | 0 | 16,678 | Held |
| C13 | a read sees its min_position | 24,070 | 17,406 | Held |
| C14 A7 E7 | a refused or invalid attempt never commits | 988,481 | 308,101 | Held |
| C14 C34 | a refused or invalid attempt never commits | 34,532 | 56,548 | Held |
| C15 A6 | an answer within about 5 s | 636,964 | 347,791 | Held |
| C15 A7 | a duplicate follows an attempt that may have committed | 67,311 | 21,612 | Held |
| C16 C18 A8 | a conflict names another payload or a void under that ID | 35,737 | 9,078 | Held |
| C17 O1 | an outbox derives the documented ID | 661,030 | 306,320 | Held |
| C18 | a void needs no upgrade in a log that 0.5.0 founded | 117,837 | 43,153 | Held |
| C19 C20 | too_old only under a forgotten ID | 41,994 | 7,199 | Held |
| C19 | a random ID is never too old | 41,994 | 7,199 | Held |
| C20 | a fast ID is kept until its date | 41,994 | 7,199 | Held |
| C20 | a too-old write committed by that position, or never does | 41,994 | 7,199 | Held |
| C20 | a write never commits after a lookup called it too old | 7,062 | 4,955 | Held |
| C22 | an ID is malformed if it is no UUID and no counter, and only then | 32,184 | 13,784 | Held |
| C23 C24 | the committed results are a prefix | 276,670 | 131,228 | Held |
| C23 L18 | a shipped writer commits a prefix, in order | 70,331 | 43,475 | Held |
| C23 | what commits of a request is a prefix, in order | 44,529 | 16,359 | Held |
| C25 | a request commits only after all before its offset | 3,597 | 1,489 | Held |
| C26 C27 | the ceilings come down to a lowered bound | 174 | 0 | Held |
| C33 | no crash or power cut begins an epoch | 40,935 | 20,616 | Held |
| C33 C34 R25 | a new epoch is listed with its parent | 11 | 15 | Held |
| C34 | a write commits only in the epoch that it names | 48,850 | 64,638 | Held |
| E5 | an edge exits within 6 s of SIGTERM | 1 | 1 | Held |
| F3 | over_share comes with a pace | 1,168,635 | 717,077 | Held |
| F5 | an urgent gateway goes first | 1 | 1 | Held |
| G2 | a region is spare if the other current voters are a majority | 21,708 | 27,213 | Held |
| K1 K3 | one worker holds a shard, and an older one is fenced | 927 | 464 | Held |
| K1 | a gateway stays in one shard | 2,733,851 | 1,064,408 | Held |
| K2 K4 L10 | a worker or follower outlasts every outage | 1,091 | 542 | Held |
| K3 L10 | every worker and follower reaches the log's end | 59 | 34 | Held |
| K3 | a claim gets the last saved cursor | 43 | 24 | Held |
| K3 | a lease lasts five seconds | 43 | 24 | Held |
| K3 | a worker with no cursor gets each record at least once | 1,261,664 | 461,531 | Held |
| K4 K6 | a worker with its own cursor applies each record once, in order | 1,304,455 | 531,085 | Held |
| L1 L20 | the client and a repeated job write each payload once | 122,428 | 78,689 | Held |
| L2 L21 | what a shipped writer calls committed is at that position | 105,181 | 67,182 | Held |
| L2 | the client calls no good write invalid | 220,957 | 116,500 | Held |
| L2 | what the client calls refused never commits | 119,105 | 49,330 | Held |
| L10 L11 V4 | Follow yields each record once, in order | 167,755 | 71,804 | Held |
| L20 | repeating a job is harmless | 865 | 387 | Held |
| L21 | weir write exits with 0 only if every line has committed | 28,897 | 16,068 | Held |
| M3 E5 | on SIGTERM the writes that were accepted are answered | 1,024 | 77 | Held |
| M16 | every series is described | 3,936 | 2,430 | Held |
| O1 O10 | the log holds only what callers gave the outboxes, under its derived ID | 159,003 | 87,741 | Held |
| O1 O11 O18 | an outbox drains once the faults end | 22 | 12 | Held |
| O1 | a repeated request ends in 200 or a 4xx | 20 | 0 | Broke in over1; see the note |
| O2 O5 | a committed transfer is at its position, with its payload | 46,480 | 32,903 | Held |
| O2 | a GET finds a transfer that the log holds | 6,594 | 2,793 | Held |
| O2 O11 O17 | what an outbox has taken reaches the log, unless its folder is lost | 13,094 | 10,042 | Held |
| O3 | a POST answers for each transfer | 116,112 | 61,683 | Held |
| O5 O6 O7 | a cancelled transfer has a void in the log | 21,763 | 10,613 | Held |
| O5 | the state conflict means paid, and 200 is for the paid payload | 34 | 27 | Held |
| O6 O7 | already_sent means paid | 1,455 | 1,126 | Held |
| O6 | a conflict means that another payload has committed | 3,565 | 1,877 | Held |
| O6 | an outbox gives only the listed answers | 624,486 | 275,904 | Held |
| O8 | one outbox commits in the order in which it accepted | 124,359 | 69,004 | Held |
| O9 | a transfer is too old only if the log forgot a later ID | 911 | 228 | Held |
| O11 | an outbox resends what a new epoch has undone | 4,260 | 5,438 | Held |
| R1 R2 R3 | only a limit or a command trims | 38,156 | 18,449 | Held |
| R1 R5 | a trimmed record is not served again | 17,558 | 13,004 | Held |
| R4 | no trim passes the backup | 38,156 | 18,449 | Held |
| R5 C20 | a lookup says too_old only behind the horizon | 7,062 | 4,955 | Held |
| R5 | a lookup of a trimmed record gives its position | 4,847 | 4,101 | Held |
| R5 | every validator's log starts at the same position | 10,025 | 6,849 | Held |
| R5 | trimmed names a later first position | 10,025 | 6,849 | Held |
| R8 | a backup holds all that was acknowledged before it | 499 | 262 | Held |
| R8 V12 | a whole cluster can be backed up and archived | 6 | 3 | Held |
| R10 R22 R24 V11 | a restore, a recovery or a vouch works | 11 | 15 | Held |
| R12 | nothing commits in a new epoch until the keys are confirmed | 41,861 | 54,895 | Held |
| R15 | a stopped validator's folder verifies | 11 | 6 | Held |
| S1 S2 | no records without a token, in any phase | 3,934 | 2,430 | Held |
| S1 S3 | metrics need no token, and name no gateway | 3,936 | 2,430 | Held |
| S4 | a retired key learns no position | 1,116,091 | 341,523 | Held |
| S4 | a retired key makes no lookup | 31,327 | 23,234 | Held |
| S4 | no record under a retired key | 1,960,348 | 613,688 | Held |
| S4 | only a retired key is called so | 73,506 | 30,138 | Held |
| S4 | a retired key gets no position of a record that came after its retirement | 0 | 2 | Held |
| S8 | a removed token gets no later record | 9,320 | 6,878 | Held |
| S8 | a removed token makes no linearizable read | 24,219 | 17,359 | Held |
| S8 | only a removed token is turned away | 10,767 | 7,576 | Held |
| S8 | a removed token's tails end within seconds | 4 | 5 | Held |
| S9 | a removed validator serves no records | 65 | 146 | Held |
| S10 | a status with no token is a short one | 594 | 410 | Held |
| V1 R4 | no trim passes the archive | 2,642 | 0 | Held |
| V1 V8 V12 | the archive catches up | 2 | 1 | Held |
| V4 | with the archive served, no read is trimmed | 10,025 | 6,849 | Held |
| V6 | with the archive served, a lookup with a token gives the whole record | 4,847 | 4,101 | Held |
| V9 | a sound archive has no problem | 5,232 | 2,386 | Held |
| V11 V15 | the archive verifies | 2 | 1 | Held |

Note. In over1 and rush1 a few dozen refusals took 1.5 to 1.8 s, at several validators at once, with the rig held to five cores of a very busy host. The unpinned repeats, n-over and n-rush, held those rules.
In over1, on disks of 0.15 MiB/s, 20 transfers had no final answer within the rig's patience; n-over held that. In n-over one gRPC tail was silent for 6.6 s just after a power cut. That was not repeated or traced.

## Not tried

B8, C21, C37, F7, F10 to F14, F16, G3 to G5, G7, upgrades, and real volumes.

## Runs

The rig needed three changes: `peers` follow the members while they run, `regions` goes once the log is founded, and `weir recover` gets `--drop-archived`. Three runs that stuck before those are not counted.

| Run | Commit | Flags | Last line |
| --- | --- | --- | --- |
| all1 | `a661bcde` | `-edges 1 -archive -plant -bounds` | 116106 records; 0 rules broken |
| amb1 | `a661bcde` | `-faults ambush,rollback,members,movehost,all-power -spares 2 -mib 5 -alone 0 -rate 1200` | 117953 records; 0 rules broken |
| big1 | `a661bcde` | `-voters 7 -regions 3 -delay 5ms -big 12 -mib 3 -bound 20000 -spares 0 -faults partial,partial,cut,deaf,dumb,kill,move -rate 1000` | 327283 records; 0 rules broken |
| dam1 | `a661bcde` | `-faults damage,damage,failsync,kill,move -spares 0 -span 256 -segment 32768 -max-bytes 150000` | 135653 records; 0 rules broken |
| epo1 | `a661bcde` | `-faults restore,unarchive,recover,vouch,vouch,kill,all-power,wipe -archive -backups=false -remember -1 -spares 0 -mib 5 -rate 1000` | 51647 records; 0 rules broken |
| ids1 | `a661bcde` | `-span 256 -segment 32768 -max-bytes 100000 -remember 2 -trims -voters 5 -spares 1 -faults wipe,wipe,oldcopy,kill,power,move,move,cut,members,all-power -alone 0 -mib 3 -rate 1200` | 121143 records; 0 rules broken |
| mem1 | `a661bcde` | `-faults members,members,kill,wipe,partial,all-power,rollback -spares 3 -alone 0 -rate 1200` | 82017 records; 0 rules broken |
| min1 | `a661bcde` | `-minority -faults kill,reboot,pause,cut,deaf,dumb,partial,hungdisk,full -spares 0 -voters 5` | 134769 records; 0 rules broken |
| n-epo | `27c23733` | `-faults restore,unarchive,recover,vouch,vouch,kill,all-power,wipe -archive -backups=false -remember -1 -spares 0 -mib 5 -rate 1000` | 71803 records; 0 rules broken |
| n-ids | `27c23733` | `-span 256 -segment 32768 -max-bytes 100000 -trims -spares 0 -switch -rate 1200 -mib 3` | 142744 records; 0 rules broken |
| n-mem | `27c23733` | `-faults members,members,members,kill,wipe,partial,all-power,all-power,rollback -spares 3 -alone 0 -rate 1000` | 98869 records; 0 rules broken |
| n-nine | `27c23733` | `-voters 9 -regions 3 -delay 8ms -edges 2 -rate 600 -mib 1 -spares 0` | 103310 records; 0 rules broken |
| n-over | `27c23733` | `-mib 0.15 -bound 600 -sync 10ms -spares 0` | 45844 records; 1 rules broken |
| n-rush | `27c23733` | `-faults= -rate 6000 -big 0 -mib 0.4 -sync 8ms -spares 0 -for 45s` | 68509 records; 0 rules broken |
| over1 | `a661bcde` | `-mib 0.15 -bound 600 -sync 10ms -spares 1 -bounds` | 52665 records; 3 rules broken |
| rush1 | `a661bcde` | `-faults= -rate 6000 -big 0 -mib 0.4 -sync 8ms -spares 0 -for 45s` | 66308 records; 2 rules broken |
| two1 | `a661bcde` | `-voters 2 -faults members,members,members,kill,cut,term,power,move -spares 3 -alone 0 -rate 1000` | 98900 records; 0 rules broken |
