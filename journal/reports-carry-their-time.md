# Reports of what waits carry their own time

**Problem.** Validators ordered an outbox's reports by arrival. A paused follower could deliver an old "nothing waits" over a newer backlog, and a rule about nginx's six seconds covered only one such path. Also, eight validators of nine had never heard of a healthy outbox, since reports of zero were not passed on. Operators close a month by these figures.

## Order

| Option | Against it |
| --- | --- |
| The outbox's time, capped at the validator's | With a fast clock every report is capped, which is the order of arrival again. |
| A counter in the outbox's folder | An old copy of the folder counts from too low, and the report has no age. |
| **The outbox's time as it is, capped only for its age** | A clock that is set back would silence the outbox. |

So the answer to a check-in gives the latest time that is held, and the client goes on above it. From then on the client also follows the validators' clock. Writers that name no source share one row and many clocks, so theirs is capped, as is the word of a retired key.

## The same answer everywhere

Passing on every zero would cost each link about 20 MB for each round of a million gateways (calculated). Instead, a question about one gateway goes to all peers, and the latest rows win. Rows with writes waiting are still pushed, and are repeated in turn, 1,024 gateways a second. That mends lost messages and teaches a restarted validator.

A deleted outbox that had writes waiting therefore stays in the status for good. Letting it expire would hide transfers that may be lost, so an operator ends it with `weir gateway forget-outbox`. The gateway itself is silent only when all its outboxes are.

None of the other options was built. `TestTheLatestReportsWinInAnyOrderOfArrival` delays, repeats and drops reports under clocks that are an hour off.
