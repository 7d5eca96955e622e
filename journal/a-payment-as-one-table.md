# A payment is one table of transitions

A row has seven states and a dozen flags, and about 19 places changed it, each with its own tests of those flags. Most of the outbox's later bugs were a flag that one place forgot.

Now callers, the sender, recoveries and migrations only name an event. `transitions.go` maps an event and a state to a pure function, and `tx.step` stores the result. The stored bytes are the same.

We kept the flags. Folding them into states would make the table flat, but needs a migration of every row, and a way back to 0.6.0 would be gone. Instead there are two tests. One has every pair of an event and a state, written out. The other visits all 1,245 rows that any series of events can make, and holds each step to ten rules.

Writing the table out showed one transition that nobody had meant. An old row that was waiting to be paid again after a restore, and had once waited for its name, was cancelled by a `PUT`.

The table costs a few copies of a row. With the store in memory and no log, a `PutAll` took 4.4 µs of CPU time for each transfer before, and 4.6 µs after, as medians of seven alternating runs. `BenchmarkSteady`, with 1,000 transfers a request, could not tell them apart on a busy machine: five pairs gave 65,000 to 90,000 commits a second before, and 68,000 to 87,000 after. A sixth pair, during which the machine's load nearly tripled, gave 80,000 and 38,000.

A new feature, such as a deadline, adds an event with its lines, and a line in the first test.
