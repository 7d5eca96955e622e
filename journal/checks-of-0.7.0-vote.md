# Checks of old disks, a sole voter's lease and growth

These were made by a model that had not written the code.

## Found

- [A sole voter's upgrade had lost the check of mounts](bugs/sole-voter-that-moves-in-its-upgrade-proves-a-snapshot.md), and gave a position twice. It is fixed.
- [Snapshots of replaced validators](bugs/snapshots-of-replaced-validators-take-writes.md) fork the log, and one replacement is enough. [A writer that has missed a growth](bugs/writer-that-missed-a-growth-pays-into-snapshots.md) loses a transfer, and its outbox never says so. Both break a promise, and neither was a known issue. They are now, and [the attempt to refute the proof](snapshots-from-before-a-growth.md#an-attempt-to-refute-this) says why they stayed. The second has since been [mended](snapshots-from-before-a-growth.md#mending-the-loss).
- An outbox of 0.6.0 takes a growth for a restore, and held a waiting transfer for 80 s. The changelog had not said so.
- Two clauses had no test: a Kafka group's first commit after a growth, and leaving a stuck voter of 0.6.0 off the roll.

## Tried on real processes, with every answer right

| Trial | Result |
| --- | --- |
| Three voters grew to five under outboxes of both releases, a worker, tails of both releases and a Kafka group, with a power cut just after the command. A backup, a trim across the epoch, a new Kafka group and a restore from the archive followed. | Nothing was lost, skipped or paid twice. The new outbox paused for 0.6 s, and for 0.24 s in a run with no power cut. |
| Three restarts, three reboots of one voter and three power cuts, on 0.6.0, mixed and on 0.7.0 | A write committed and all were current within 0.13, 0.19 and 0.23 s, with no operator. 0.6.0 took 0.12, 0.17 and 0.20 s. |
| A power cut with one voter stuck at a damaged entry that the others had trimmed, in six mixes of the releases | 5.4 or 5.5 s in each, with no operator |
| A sole voter stopped for 27 s, idle for 33 s and then restarted, paused for 33 s and woken, upgraded after a stop of 33 s, or rolled back and upgraded again | It went on unaided, as did `weir dev` after a long stop. |
| A sole voter stopped for 33 s, or paused for as long and killed | It waited. A vouch returned 35 s after its start. |

No shipped manifest or example sets `trust_own_disk`. A suspended machine was not tried, and nor was a container.

## The adapted tests

With the wait for absentees taken out, five of the seven scripts that now call `grow` failed again. A sixth failed once its own fix was taken out. The seventh checks that a replica catches up, which no epoch affects. So they are as strict as before.

The growth's own script is not. Its writer now names the new epoch, so it no longer covers one that has missed the growth. The new script of that open bug does.

The model's census served only release 0.4.0. The simulation now knows a former host by the start on its disk, which is the one that the host comes back with. The load of `test/operations` accepts only an epoch that is lossless.
