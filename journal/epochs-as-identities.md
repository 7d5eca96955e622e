# An epoch is an identity, and a position needs one

[Epochs in order](epochs-in-order.md) replaces the random numbers of this entry. The rest holds.

## The problem

Eight known bugs had two causes. An epoch was the time in milliseconds, and the higher one won. And a request that named no epoch was taken to mean the present one.

So a slow clock made a later restore lose, a removed validator's recovery stopped members, a write that a proxy held committed after a restore, and a reader that shared a client resumed under another's epoch. Each earlier fix had added a guess: notes beside the backup, five verdicts decided by timers, and 1,024 bookmarks in each client.

## The decision

An epoch is a random number with a parent. The validator checks every position against the lineage, and a request that names no epoch means the first.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does no epoch mean? | The first. A log that was never restored needs no new header. | An error would break every client today. The present one was the bug. |
| Who yields when two epochs meet? | Nobody. The status names both, and one that takes no writes serves no client while the other does. | Any rule by size, age or liveness had a script that beat it. |
| Which epoch does an empty validator join? | One that takes writes, one that no configured peer disputes once all are heard, or the one in `join_epoch` | "One that a majority of its configured peers hold" would need the setting after every restore, and would block growing from one validator to three. Counting empty peers toward that majority lets a removed validator and one lost disk outvote a list of three. |
| When does a client believe an epoch? | Only from a validator whose cluster takes writes | Once nobody exits, a stray restore answers for ever. It descends from the live epoch, so the lineage alone would send every outbox there. |
| Does a writer move on by itself if nothing was lost? | No. The outbox does it for its callers. | A client does not know the positions that its program stored before it started. |

## The term in a cursor

A folder's stored commit index lags, so its log usually holds more good records than it can prove. Each epoch therefore records the last term and position that it kept, and a cursor that is beyond neither goes on.

The term of the cursor's own record is not enough. As in figure 8 of the Raft paper, a record of term 2 can commit in term 4, while a log that ends in term 3 lacks it. So a cursor carries the validator's present term, by which the record had committed.

`TestInATreeOfEpochsEveryCursorContinuesItsOwnHistoryOrFails` grows 300 random trees over a model of Raft, and tries every stored start on every branch. 182,995 went on, 1,329 of them only by their term, and 464,479 failed with a place to resume. None went on in another history. The model elects far more often than a cluster does, so the term's share there is low.

## What followed from epochs that begin inside the log

A validator used to keep its epoch until it exited, so the front end's check was final. Now a follower can hold a session with a leader whose first entry, which began an epoch, it has not applied. So each grant carries the leader's epoch, and the ingress judges a write under its lock. An answer states the epoch that took the write, and not the one at the time of the answer.

## A wrong guess

A log that release 0.3.0 restored does not say whether an absent member was listed before the restore or after. The old code read the last words of a stored answer. Counting no such member looked simplest, but then two of five could acknowledge a write, which a test forbids. Such a log now needs a majority of the voters, and more than any minority of all that are listed. That lets two voters of three work beside one absentee. With two absentees they still wait, since the bytes are those of five restored validators of which three have rejoined.

## What remains

A reader that stores a bare position in a later epoch has discarded its history. It fails on its next request unless that epoch is given up first, and the next one kept that much of epoch 1. The request is then byte for byte that of an honest reader of epoch 1.
