# A growth begins an epoch

**The problem.** Three validators grew to seven. After a power cut, the first three started on snapshots of their whole machines while the rest were down, and [acknowledged a second write at one position](bugs/whole-machine-snapshots-undo-a-growth.md).

## No fix keeps all four of these

1. **A power cut needs no operator.** If every voter comes back with its disk, however much later, writes commit again.
2. **Three voters can become five or more.**
3. **A growth changes nothing that a writer sends.**
4. **The three have nothing outside their machines.** No archive was set before the snapshots, and no newcomer runs.

Take a cluster of three, snapshot it, and cut its power. In the first history the three start again at a time T, and a writer sends a write. By 1 it is acknowledged, at the next position p.

In the second history the cluster instead runs on and grows, by 2, and gives p to another write. The power fails, the three start on the snapshots at T, and by 3 the writer sends the same bytes as in the first history. By 4, each of the three has the same disk, configuration, blank marker, clock and messages in both. So it acknowledges that write at p in both.

| Give up | How | Cost |
| --- | --- | --- |
| 1 | Folders older than some time need a vouch, and a growth waits that long. | With a day, every growth takes a day, and a longer outage drops every token. A promise would rest on the time of day. |
| 2 | Grow only by a restore onto new members. | An outage, and all that follows a restore. |
| 4 | Require a witness from the founding. | A bucket or a fourth host for every log, and no start while it is away. One that is set at the growth comes too late, since the snapshots do not know it. |
| 3 | Clients and profiles carry a count of growths. | It binds nobody. A plain writer, a program that has restarted and an edge carry none. To bind them, validators must refuse writes that lack it and writers must store it, which is an epoch with new code in every client. It was designed and not built. |
| **3** | **Begin an epoch.** | Chosen. Every writer, edge and store already carries one, and none goes back. |

## When one is needed

Old folders go on unaided if a majority of their voters have forgotten, and they wait if the listed validators that are away could make that a minority. So it takes at least the larger of those two counts: a majority of the voters, and half of the listed validators. The state keeps the least such number since the epoch began, and the leader withholds a first vote that would make so many a minority.

| Change | Epochs |
| --- | --- |
| Replacing one validator, or growing from three to four | None |
| One to three, or to any number that is listed before the second vote | None, since a sole voter never goes on unaided |
| Three to nine, all listed first | One |
| Three to nine, one at a time | Three |

An archive does not excuse the epoch. It lags, a start waits only two seconds for it, and snapshots from before it was set never ask.

## How it begins

The first form used a vouch's unanimous election. That needs every voter, and each gives up its proof, so one failure in the midst of it would have stopped the cluster. Four tests that grow while a voter is down showed the first of those.

Nothing is lost here, so an ordinary election will do. The command sets a flag in the state, the leader resigns, and the next leader puts the epoch in its first entry. That entry may be overridden like any other, so it is not among the epochs that a log never gives up. Its term still leaps, since the archive tells an epoch in the log from a restore by that.

It keeps tokens, keys and consumers, and outboxes take no turns after it. Kafka's offsets jump and bare positions are refused, as in any epoch. [Retention keeps its backup.](bugs/growth-lets-any-backup-lead-the-retention.md)

## What remains, and why no fix exists

A writer that has had no answer since the epoch began sends the same bytes in both histories above, whatever the product does. So while 1, 2 and 4 hold, the three acknowledge its write, in the ended epoch. If they give it a position that the growth kept, the log does not tell it to send that again. A restore has the same limit, if the old cluster comes back.

Snapshots from before level 6 know of no such rule, and a cluster whose members have all been replaced has begun no epoch. [The wait for two peers that are no members](bugs/two-peers-that-are-no-members-stop-a-restart.md) stays too, since it is all that protects such a writer.

## An attempt to refute this

A model that had not written the proof looked for anything that differs between the two histories. Only the last row was tried on real processes.

| Attempt | Result |
| --- | --- |
| Withhold the votes until every gateway has been answered in the new epoch, so that no such writer is left | The cluster knows keys, and not processes. A stopped outbox, a second replica or a new program may hold the same key, and names the old epoch. |
| Have every gateway change its key at the growth | The three still know the old key, and nothing shows that its last copy is gone. |
| Have the three erase a secret at the growth | A snapshot brings it back. |
| Have the writer first ask others | It knows only of the three, and by 4 no newcomer runs. A profile that an operator has changed is an answer by another road. |
| Read something that a snapshot does not bring back, such as a hardware counter or a hypervisor's count of restores | This is a gap in the proof, which takes for granted that a machine has none. But it is a witness in all but name, and a copied disk on a plain host shows nothing. |
| Leave the first three a veto, so that they are never a minority | Five would then survive no more than three do, which gives up 2. |
| Have the growth leap over positions, so that the three never give one that is taken | They begin at the snapshot, and so give positions from before the growth. |
| Let the answer stand, and mend the loss later | **The proof does not rule this out.** See below. |

So the proof stands for the answer: the three must acknowledge that write. It does not show that the loss must be silent, [as it was](bugs/writer-that-missed-a-growth-pays-into-snapshots.md). An outbox that meets a lossless epoch could treat it as a salvage, and look up or send again every transfer that it holds. That is sound, and makes each growth as costly as a salvage. To look up only its last commit is cheap, but misses the loss if another replica has paid that one transfer at the same position. [The first is built](#mending-the-loss). The likeness to a restore is also too kind, since an old cluster goes on past the kept position, and so its writes are sent again.

## Mending the loss

An outbox doubts every answer from before a growth, by the mark that a salvage uses, so it stores nothing new. That holds if a restore has followed the growth, too. A row that the log does not bear out is undone, as by a restore.

| Option | Why, or why not |
| --- | --- |
| Take the kept position as 0 | It is one line. But a week of committed transfers would wait again, with every new one behind them. |
| Look up in the background, from the oldest | Nothing waits. But the missing transfers are the newest, so a new refund would overtake its charge. |
| **Look up from the newest until 512 in a row agree, and the rest in the background** | Chosen. With the oldest 512, which any recovery checks, new transfers wait for about 64 round trips. A missing transfer behind 512 that another replica has paid at the same positions is still sent again, but out of order. |
| Have the clients' `KeptThrough` say 0 | Every plain writer would be mended with no new code. But it would send its whole history at each growth, IDs that the log has forgotten included. The manual told it what to send instead. We have since taken this option, because a loop that followed the usual rule lost the write in silence. |

A salvage calls a forgotten ID too old. Here that would befall all of a folder's old history at each growth, so such an answer stands. Only an outbox that misses a payment of another [takes turns](claimed-payments-wait.md), so a replica can overturn a missing answer first, which the outbox reports.

## Replacements

This section is replaced by [a later entry](a-removal-needs-witnesses.md).

The rule keeps the old disks that it takes to fork above a minority of the voters. That holds through any replacement, but only if the disks of removed validators count among the old ones. If they do not, three voters [fork after one replacement](bugs/snapshots-of-replaced-validators-take-writes.md), with one present voter on a snapshot.

| An epoch | Covers | Cost |
| --- | --- | --- |
| At each replacement | Every case, for writers that have been answered since | Each new host stops every plain writer, and ends bare positions. |
| When the last of an earlier membership leaves | Only the case in which no present voter goes back | The same at every third replacement, and a rule that is hard to foresee. |
| Never | Nothing | Snapshots must be discarded after a replacement. |

The first makes an ordinary repair costly, and the second leaves the fork. So it stays a known issue.

## A cursor names its stretch of history

**The problem.** A cursor named its history by an epoch and a term. A growth breaks that in both directions. Snapshots from before it go on in the ended epoch, so [two histories share an epoch](bugs/reader-that-missed-a-growth-keeps-the-snapshots-records.md). And a backup from before it has never heard of the new one, so [one history has two](bugs/restore-of-a-backup-from-before-a-growth-undoes-all-history.md).

### The decision

Old disks can go on only by a unanimous election, or by an epoch that may lose writes. So the history between two such events cannot fork. That is a *stretch*. It gets a random ID, which a growth keeps, and every cursor carries it.

| The cursor's epoch | Its stretch | The log keeps |
| --- | --- | --- |
| Is an ancestor | Is known | What it did before |
| Is an ancestor that a growth ended | Is unknown | Nothing, since a growth knows all its parent's stretches |
| Is an ancestor that a restore ended | Is unknown | What the restore surely kept, since the stretch is later than the backup |
| Is an unknown growth | Is the last of one of the log's epochs | What it has kept of that epoch |
| Is unknown otherwise | | Nothing |

The fourth row asks for the last stretch, since a backup that went on past the cursor's may be one of those snapshots.

The state notes only the stretches that elections began, and draws their IDs from the starts that the entry names. Each epoch's first follows from its number. So no command has changed. The rise to level 6 also begins one, since no election before it was noted.

### Options

| Option | Why, or why not |
| --- | --- |
| A longer cursor, with the growth's parent and position | Users may have stored cursors in 96 characters, and clients of 0.6.0 parse exactly four parts. |
| Random terms in each unanimous election | A leap small enough not to pass for an epoch in the archive, about 2¹⁶, would meet a true term once in a few hundred tries at a log of many elections. A candidate's term can also reach a cursor without an entry. It does nothing for the restore. |
| A growth's number holds a hash of its parent | It costs the date's last second, and cannot tell a backup of the snapshots from a true one. Readers would then skip records where they now undo too many. |
| Cursors keep the parent's epoch | Clients take each record's epoch from the cursor. |
| A growth waits until the backup has it | Older copies of the backup still lack it. |
| **A stretch in the term's number** | Chosen. Clients of 0.6.0 carry it unharmed, as they do a filter's tag. |

### What it costs

- Beside a tag, the number has 34 bits. Two are flags, 20 are the stretch, and 12 count the terms since it began. After 4,094 terms in one stretch the term is unknown, so a vouch has readers undo the few records that its winner had not seen commit.
- A stranger's stretch passes for a given one of the log's once in a million.
- A cursor with no tag is up to 18 characters longer, on each line of a tail.
- The state holds 256 elected stretches. A reader that is stopped through more power cuts than that, and then through a growth, is told to undo everything.
- So is one that snapshots have served, even if they gave it nothing new. The cursor does not say where they parted.

### What remains

A power cut or that rise between the backup and the read begins a stretch that the backup lacks. With a growth there too, [the restored log keeps nothing](../test/known/bugs/restore-from-before-a-growth-and-a-power-cut-undoes-all-history.py), which is safe. To end that, a cursor needs a second ID that elections leave alone, and there is no room for one.

A position with an epoch, and a Kafka offset, name no stretch. Nor does a cursor from below level 6.
