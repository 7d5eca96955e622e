# Three seeds in which the simulation's own checks were wrong

Each was replayed at the commit where it had failed. The validators were right each time.

| Seed, commit | Complaint | What had happened | The check now |
| --- | --- | --- | --- |
| 700177, 7c3ab19 | 16 writes were in flight under a bound of 15 | The bound had just been lowered from 50. The leader's disk hung, so it had not applied that, and a lowered bound holds only once it is confirmed. The check overlooked that leader because it was stopping. | Counts a stopping leader's bound too |
| 721009, 558e042 | An ID was `too_old` with no later one behind the horizon | Every clock had been a year fast for a minute, so an ID that was a year ahead had rightly been forgotten. The answer was to another ID from that clock. | Allows that after such a spell, and only for an ID that is itself so far ahead |
| 2002793, 5da724b | A rolled-back voter ignored a peer's note | That peer had been removed, and must not be believed. | Leaves out the notes of removed peers |
