# Epochs in order

## The problem

[An epoch was a random number](epochs-as-identities.md), so a writer could not tell a restore that was given up from an old cluster that had come back. It guessed, by asking every address. Four bugs followed: it [never went back](bugs/writers-hang-after-an-abandoned-restore.md), and then went back [in an outage](bugs/short-outage-sends-an-outbox-back-to-the-old-cluster.md), [behind a balancer](bugs/balancer-to-two-clusters-moves-a-writer-back.md) and [after a restart](bugs/restarted-outbox-goes-back-to-the-old-cluster.md).

## The decision

An epoch is the microsecond at which it began, and a writer moves only forward. Dates had been dropped because validators yielded to the higher one, so that a slow clock lost a restore. They still yield to nobody. Only writers use the order, and a wrong clock makes them wait with an error.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What orders two restores of one backup? | The clock, since they may share nothing else | A count gives both the same number. |
| What if the clock is not past every known epoch? | The last known one, plus 2³² to 2³³ microseconds at random | Plus one would give two restores of one backup the same identity, and so lose writes in silence. A refusal would let one fast clock block restores for years. |
| Which epochs are known? | The log's ancestors, those in the archive, the last restore that the host served, those of the peers in a vouch, and `--after` | |
| Where do stored random epochs go? | Before all dated ones. Between two of them, a writer follows only descent. | Following any other was the bug of the restarted outbox. |
| How is a restore given up? | `weir vouch --after`, which deposes the leader and holds a unanimous election | `weir recover` copies the whole log to every other validator. An ordinary command would be lighter still, but its epoch would begin in the middle of a term, and the archive, backups, tickets and grants all assume that none does. It would also keep keys that were revoked in the epoch that is given up. |

## Kafka's offsets

A dated epoch's offsets begin at 2⁵², plus four for each microsecond since November 2023. So they lie above a replaced restore's, unless that averaged over four million records a second. The first trial used 1,024 for each microsecond since 1970. That passes 2⁵³, where a program in JavaScript rounds the offset that it commits. With four, that happens in 2059. Random epochs keep their offsets, since users have stored them.

## Beside 0.6.0

That release gives a dated epoch other Kafka offsets, and follows it with a random one, which a restarted writer takes for the earlier. At first the changelog only warned of that. Now a dated restore or recovery has checkpoints of level 6, which 0.6.0 refuses. A vouch below level 6 draws its epoch at random, as 0.6.0 would, unless it knows of a dated one or has `--after`.

Two cases are left to the changelog's steps: `--after` before the upgrade is complete, and 0.6.0 restoring a backup from before the first dated epoch. In the second, that program sees nothing that this release has written.

## What a stronger promise would cost

**A wrong clock.** A writer can go back if the old cluster runs, a wrong clock dated its epoch B after the new one A, and A's maker knew nothing of B. Compare two histories. In one, B is restored with a fast clock, and A then replaces it from the same backup on other hosts. In the other, A is restored first, and B replaces it. Both clusters hold the same bytes in each, and a writer in A that meets B hears the same. It must stay in the first, and move in the second. So no rule of writers or validators is right in both.

The way out is to move only by descent, or to an epoch that lists the writer's own as given up. Each second restore of a backup on fresh hosts would then stop every writer until an operator named its epoch, and `/v1/info` would need that list. That stall would come with right clocks too. The present risk needs a clock that is wrong by more than the time between two epochs, and an old cluster that was not stopped. So it was not built.

**`weir write` with no `--epoch`.** It starts with a key and a profile, which a restore does not change. An old cluster that has come back answers just as it would if there had been no restore. A file with the last epoch would not help a new host or container, and a required `--epoch` would be out of date in just those scripts that nobody had told of the restore. The same holds for any writer that has never met the new epoch. To shut those out, the old cluster would have to take no write without a third party's leave, and so stop whenever that is out of reach.

`weir write` has since got such a file, beside its profile, and refuses to run in a later epoch if it can neither keep that nor is given one. What is left is the writer that has never met the new epoch. A key in the profile itself would have made release 0.6.0 refuse that.

## An attempt to refute that

A model that had not written those arguments looked for what they leave out. It reasoned from the code, and built none of these.

**The first argument is incomplete.** It compares only the clusters' bytes, but a writer also has a clock and a memory. In the honest history A stops before B begins, and B begins before the writer meets it. So B's date lies between the writer's last answer from A and the present, and a writer could refuse any other.

| Further evidence | Why it does not close the gap |
| --- | --- |
| B's date is still in the future. | It passes. And the honest successors of a fast epoch are in the future too, as is each that `--after` begins behind one. |
| A has answered since B's date. | A writer that is idle or cut off while that date passes sees just the honest history. Worse, if B really replaced an A that lived on out of reach, this rule keeps writers in the ended epoch, with every clock right. |
| The dates of B's records, or how long it has run | The same wrong clock gave the first, and a reboot loses the second. |
| Validators compare clocks before an epoch counts. | That catches one wrong host, but not a sole voter, or hosts with one wrong source of time. |
| The writer remembers that it has left B. | It never has: from B it does not move to A, but waits and names `--after`. |

So the conclusion holds, with one more condition in the two histories: the writer hears nothing from A after B's date, and meets B later. The last row also narrows the risk. Any writer that was in B stalls, and the command that its error names puts the epochs in order for all.

**The second argument holds.** A new process can learn of a restore only from its own files, from an address that it asks, or from a third party.

| Way | Why it does not close the gap |
| --- | --- |
| Ask every address first, and take the latest epoch. | With the new cluster down, or behind one balancer, only the old one answers. To wait for all would stop writes whenever one validator is down. |
| Refuse to run with no `--epoch` in a log that has had several. | It is the old cluster that answers, and that may have had only one. |
| The old cluster asks the archive before it takes writes. | Not every log has one, and an unreachable bucket would have to stop it. |
| Give the gateway a new key after the restore. | It works, since the old cluster lacks that key. But it changes each script's files, as `--epoch` does. |

A second reader looked for a cheaper fix for wrong dates, and found none that is sound.

| Way | Fault |
| --- | --- |
| Move to a stranger only after seeing its keys go from suspended to confirmed | It needs no clock, but a writer that was idle for those seconds stalls for good, and so do all if the restore keeps the keys. |
| Have the cluster count its own age | A count gives only a lower bound, which a reboot resets. The writer needs an upper one. |
| Compare the writer's epoch with the latest that the maker knew of | A fast epoch that the maker knew of would cover honest ones that it did not. Only an exact list is sound. |

So the list remains the fix: each `Recovery` names the epochs that its maker knew of, and both clients move only by descent or by that list. It stops every writer after a restore on fresh hosts from a backup that is older than their epoch, until `weir vouch --after`. That reader did find a way back [with right clocks](bugs/grown-old-cluster-takes-writers-back.md), which is fixed. A third found that [the list alone is not sound](the-last-four-losses.md#a-wrong-clock), since a writer that does not move stays with the old cluster.

The manual had said that no writer goes back, and that no promise depends on a clock. It now states both limits.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A later epoch's number is the microsecond at which it began, or more if it would not otherwise follow every epoch that its maker knows of. An old log may also have epochs from 2⁵² on. Those are random, and come before all dated ones. **A write that names no epoch means epoch 1.** So does a position, but in any later epoch it is refused, since it could as well come from a restore that was given up.

Two kinds of writer can still reach a cluster that a restore has replaced, and what it takes from them is not in the new log. So stop it for good.

- One that has never met the new epoch cannot know of it. `weir write` keeps the last that it has met in `PROFILE.epoch`, beside its profile. Where it cannot, it needs `--epoch`.
- Any writer follows a wrong date. That takes an old epoch which a wrong clock dated after the new one, and of which the restore knew nothing, as with an older backup on new hosts. So after a restore, check that the new epoch's number is above the old cluster's, if that was dated. If it is not, begin one after it.

An empty validator joins the only epoch in sight that takes writes. A restored epoch takes none until a majority has joined, so at first an empty validator waits to hear from all its `peers`.
