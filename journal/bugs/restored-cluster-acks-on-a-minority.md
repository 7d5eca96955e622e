# A restored cluster acknowledges writes on a minority

It was found by a black-box test by a model that had not written the code. The first fix was undone, the second narrowed a promise, and the third holds.

## How it shows

Three of five validators have rejoined after a restore, and one of them stops. The other two acknowledge a write, and it is gone with their disks.

## Cause

Writes resume once the voters are a majority of the members, and then need only a majority of those voters.

## What was tried first

In 0223e69 the change of members that let writes resume also gave each absent member an empty seat among Raft's voters, which its promotion or removal took away. That ended the bug, and needed no new format.

## How it failed

Black-box tests then showed four new bugs, which were worse than the old one.

- `seats-stop-a-regrowing-cluster`: the seats came with a promotion that did not check for a healthy majority of the new configuration. With one of the first three voters dead, six of seven validators had no leader. If its disk was lost, only another forced recovery helped.
- `seats-hide-a-full-disk` and `full-disk-beside-empty-seats-stops-commands`: a voter with a full disk took itself for one that the majority could spare, so writes, commands and trims hung. The alert for no validator to spare stayed silent too.
- `seats-shorten-the-election-timeout`: the timeout was fitted to two near voters while Raft needed a far third, so nobody was elected.

The last three have one root. Raft counted the seats, but `Roster.Majority` and `Roster.Voters` did not, and about a dozen places rely on those, as does the simulation's check of quorums.

## What was tried second

The leader gave no credit until a majority of the voters was also a majority of all validators. That was safe, but writes waited for four of five validators or eight of nine, where the manual had promised a majority.

Holding back Raft's commit was weighed. Every command would wait behind a held write, so two voters could never let in the validator that is to store its third copy.

## Fix

Raft is left alone, and only what clients are told waits. A recovery marks the members that it lists, and `state.Held` follows how much of the committed log a majority of all of them hold.

- The leader gives receipts and credit only so far, by its followers' acknowledgements. A new leader takes no write or retry until its first entry is held.
- Each validator shows readers only so much, by its peers' pulses. A linearizable read waits until all that it has applied is shown.
- With too few voters in reach, writes are refused at once. The removal of a voter waits if it would bring that about.

A black-box test then found three ways past it.

- A revocation was confirmed on two of five. The answers to commands now wait too, but for trims and changes of members, which are the way out. A later test showed that the rejection of a repeat still told of the first, so rejections wait as well. Before writes resume, commands take only the voters so far, since an operator must be able to revoke a key by then.
- A lookup gave the position of a held write that had been trimmed. It now looks at no later position than a read does.
- A promotion made Raft's word enough, and a validator that restarted showed all before it. So new writes pause while a promotion waits until all before it is held.

A log that 0.3.0 restored marks nobody, and was left exposed at first. Counting all its absent members would have stopped writes whenever a dead voter was being replaced. But the state remembers the last 256 commands with their answers, and those tell which names were added in this epoch. So in a recovered log with no marks, every other member counts. Nothing new is stored, and old logs replay to the same state.

## Test

`TestNobodyHearsOfAWriteThatOnlyTwoOfFiveHold`, which fails without either of the first two parts. It also tries a command and a trim. `TestAPromotionWaitsUntilAllBeforeItIsHeld` covers the pause, and `TestARestoredClusterCommitsOnlyOnAMajorityOfItsValidators` the bare majority. `TestABareMajorityServesAfterARecovery` puts such a cluster through simulated storms, and counts the disks behind every answer and read. `TestALogThatAnEarlierReleaseRestoredCommitsOnlyOnAMajority` fails without the last part, and `TestWhoCountsAfterARecoveryThatMarkedNobody` has its cases.

## Cost

All of it falls on a cluster in which Raft's majority is less than one of all, as with three voters of five. Commits go at the pace of the slowest voter that is needed, and reads wait for a pulse, up to 150 ms. A validator that restarts then, and reaches no majority, shows no record from after the recovery.

Each promotion then pauses writes for two commits. A validator of 0.3.0 does not wait.

In a log that an earlier release restored, two more kinds of member count before they vote, [if that release took the command](absent-newcomer-stops-a-restored-log.md): a replica that is being given a vote, and a validator that was added over 256 commands ago. If a voter is down too, writes can wait until that member has joined or is removed.
