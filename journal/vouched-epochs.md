# A log never gives up an epoch

**The problem.** After two vouches with a rollback between them, the forgotten epoch had the higher term half of the time. Its log then won the next election, and erased the newer epoch's writes.

| Option | Why not |
| --- | --- |
| See a fork in a log that ends in a later term than a voter knows | Tried first. A restart takes up the highest term in reach, so it missed the case in which all start together. |
| Take terms from the time of day | No promise may rest on a clock. |
| Let an epoch's uncommitted entry yield to a committed one | Its holder cannot tell that it is uncommitted, and the committed one may be the older, under a leader that has just woken. |
| Name the epoch in each vote and append | A pulse does as well, since a log's list of epochs only grows. |
| **Neither vote for nor follow a log that lacks the last epoch** | Chosen. A voter that is left alone with an epoch that never committed must be emptied. |

The jump of terms stays, so that an index and a term name one entry. No order rests on it.

## What random vouches found

`TestOnlyALaterVouchUndoesAWrite` vouches at every chance, on both sides of cuts, amid rollbacks. Without the rule, 2 of 60 seeds fail. With it, two more faults each showed in one seed of 700. Both came from a fetched checkpoint that is ahead of its holder's log:

- The checkpoint was of one branch, and the log then followed the other. A checkpoint now has a term, and peers judge it as they do an applied entry. It is fetched before the IDs, which cannot be judged.
- Its holder won a vouched election, and skipped the epoch's entry as one that its state already held. Positions were then given out twice in one epoch. Such a log now cannot win.

Three of 3,000 further seeds stalled. In two, a leader could not see a fork behind an epoch that it had yet to commit. In one, an emptied validator had learnt the members from the lost branch. Each replayed clean with its fix.

If a fork and lost Raft IDs leave no branch with a majority, the cluster waits for `weir recover`.
