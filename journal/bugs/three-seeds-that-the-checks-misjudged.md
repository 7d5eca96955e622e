# Three seeds in which the simulation's own checks were wrong

Each was replayed at the commit where it had failed. The validators were right each time.

| Seed, commit | Complaint | What had happened | The check now |
| --- | --- | --- | --- |
| 700177, 7c3ab19 | 16 writes were in flight under a bound of 15 | The bound had just been lowered from 50. The leader's disk hung, so it had not applied that, and a lowered bound holds only once it is confirmed. The check overlooked that leader because it was stopping. | Counts a stopping leader's bound too |
| 721009, 558e042 | An ID was `too_old` with no later one behind the horizon | Every clock had been a year fast for a minute, so an ID that was a year ahead had rightly been forgotten. The answer was to another ID from that clock. | Allows that after such a spell, and only for an ID that is itself so far ahead |
| 2002793, 5da724b | A rolled-back voter ignored a peer's note | That peer had been removed, and must not be believed. | Leaves out the notes of removed peers |

## Could the system meet the old checks?

Each check that became looser was weighed again, with two more of the same kind.

| Old check | Why the system cannot be held to it |
| --- | --- |
| A stopping leader's bound does not count | The promise is that a lowered bound holds once each validator has confirmed it, and that leader had not. It would have to refuse all writes while it waits for a successor, which can take seconds. |
| An ID from a fast clock is never forgotten | While every clock is as fast, that ID is the same as one from a right clock. |
| Every peer's note is heeded | A removed name must be ignored, or its leaked key could take every voter's vote. The excuse now ends as soon as the name is listed again, as the validator's own rule does. |
| A voter in doubt counts as whole | It may have lost an acknowledged write. Counted as whole, it lets a run damage a majority, which [must stop](rubbish-in-every-copy-of-a-write.md). A run still fails if a validator is in doubt with no byte made wrong. |
| No committed ID gets `retired_key` | That answer [told a retired key of later records](retired-key-confirms-later-writes.md). A run still fails if a key is denied a record that it or an earlier key signed. |

## Why it needs no test

The mistakes were in the simulation's checks, and the system had no bug.
