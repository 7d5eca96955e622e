# Checks of handovers, hung leaders and cold copies

A model that had not written the code made these checks. It found no write that was lost, doubled or wrongly answered.

## The changed tests

| Test | Verdict |
| --- | --- |
| `TestTwoReleasesOutlastFaultsTogether` | [Sound, and its minute is restored.](occasional-failures.md#the-second-full-run-at-0f98b8de) |
| The two retired scripts of a power cut | Their tests fail once the fixes are undone. Nothing now times those stalls on real processes. |
| `TestANameReturnsOnlyAtItsListedAddress` | Stricter, since the other address now outlasts a new link. It fails without its rule. |
| The rows that moved to `rank/toll_test.go` | Both cases are kept, among nine. |
| `TestTheLeadLeavesARegionThatLosesPackets` | Stricter at 3% than at 6%. But the test that a leader *stays* shared that figure, and had become looser. It is back at 6%. |

## What was mended

**A stop left a far validator's writes `unknown`.** The drain was sized by the majority's distance and disks, so writes from 220 ms away missed it every time. It now lasts up to a second more while the leader knows of an unsettled write, and no longer waits extra for an idle ingress. The old leader also stays for a round trip, since its closed links lost the last receipts. Our first rule gave that second even when nothing could commit, which failed `TestUncommittedTailStaysBoundedAcrossElections`.

**A successor's failure cost 7.6 s.** If it lost power or its disk hung as it campaigned, the leader went on asking it, waited for its election, and then paused. Writes were refused for most of that. The leader now turns to another as soon as its pulses show the failure. `TestAHungLeadersSuccessorMayFailAsItCampaigns` passes twelve seeds within 5 s.

**A hung leader on disks with syncs of 600 ms.** Its followers' syncs held up to 4 s of bytes, and it was compared with those. A sync of over 2.5 s is now judged by its own bytes. These are simulated takeovers in a rush.

| Change | Median, s | Over 7 s | Healthy leaders blamed in a minute |
| --- | --- | --- | --- |
| None | 4.5 | 7 of 100, up to 10.7 | 0.2 |
| Judge every sync by its bytes | 3.9 | 1 of 200 | 0.5, mostly just after all disks had slowed |
| Only one of over 2.5 s | 4.1 | 2 of 300 | 0.25 |
| That, and no credit while a sync is long | 3.9 | 2 of 300, up to 8.7 | 0.25 |
| **Only one of over 2.5 s, and no bare syncs in an election** | 4.0 | 1 of 300, at 7.2 | Not measured again |

With syncs of 1.5 s, that last figure rose from 0.15 to 0.6. What remains of a takeover is the backlog that the votes queue behind, so on such disks some still take over 5 s. In two more of the 300 seeds a healthy leader was blamed before the hang.

## What stays open

These ran on an idle machine, five at a time, at a scale of 0.2.

**A rolling restart** kept 73, 79 and 79% in its worst second, with 4, 0 and 0 writes `unknown`. The aim is 85% and none. Each dip is a move of the lead, with a gap of up to 180 ms. In a rush no follower reads back the IDs that its restart has lost, so no choice of successor avoids that.

**A cold copy.** In `scenarios/cold-copy.yaml` goodput falls once more, 12 to 16 s after the cut.

| Build | The lowest second of that fall, in three runs |
| --- | --- |
| `744a7fa4` | 13, 7 and 0% |
| This one | 17, 37 and 11% |
| Asking one source at a time, once one has been too slow | 60, 4 and 12% |

In a model the last left four more disks alone. On real processes it only put the fall off by 6 s, so it was dropped. The cause is not wholly known.

**Not a handover.** One run on separate machines left 180,000 writes `leader_lost` as a rush began. The leader's host had paused for 580 ms, which is past its followers' timeout. Its handover came two seconds later, and left none.

## A region and one more

`scenarios/region-and-one.yaml` had a gap of 673 ms. From 3 s on the bare majority kept 97% of the goodput, and 90% in its worst second. Goodput stayed at 77% or more while they returned and a wiped one was replaced, and all nine were current at the end.
