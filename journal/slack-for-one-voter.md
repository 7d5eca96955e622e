# Slack for a voter that can be spared

**The problem.** A wiped validator of nine never caught up in a rush. [Slack](a-region-comes-back.md) went to a spare voter only within eight seconds of the front, and on disks that are 92% full it gains 0.08 s in each second.

| Option | Verdict |
| --- | --- |
| Slack for every voter that is behind | A slow disk would set the cluster's pace. |
| Up to 22% for every voter that has been away | A restart of two seconds would cost more than a rolling restart may. A log of days would cost a whole rush, and not be copied by its end. |
| **The same, but a tenth after a mere restart, and none if it would take over 15 minutes** | Chosen |

With 22% given up, a validator gains about 0.3 s of the log in each second. So slack can bring back about four and a half minutes of a rush's log. With more to copy, a spare voter waits for the rush to end. One that the cluster cannot spare gets slack however long it takes, as before.

This replaces the rule for a single voter in [Coming back](coming-back.md#stragglers-after-a-power-cut).

## Measured

`scenarios/region-and-one.yaml` ran once at a scale of 0.2, with segments scaled alike, on a shared machine. The wiped validator was current after 96 s, with goodput at about 78% meanwhile. With segments of the whole size it had over twice as much to copy, and was still far behind when the load ended.

The lead moved near the end, and the new leader took its slack from a rate that was already held back, which left 61% for ten seconds. [A later check](checks-of-0.7.0-faults.md#slack-was-taken-again-at-each-handover) mended that.

In the same run, the loss of the leader's region and one more validator gave a gap of 657 ms, and 90 to 94% of the goodput from the next second on.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A single voter that the cluster can spare first has 5 s to gain by itself. If it would need over 20 s, the cluster gives up a tenth of its rate after a restart, and up to 22% after a longer absence or a wipe. It gives nothing if the catch-up would take over 15 minutes even so.
