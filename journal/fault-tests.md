# Fault tests on real processes

## The problem

The failures that matter happen under overload, and the tests must run on two cores. A script of timed faults is also a poor judge: on a busy host the fault lands before the state that it was meant to hit.

## What was chosen

- **Slow the disk, not the load.** At 0.5 MiB/s and 500-byte writes the cluster commits under 1,000 a second, so month-end is 2,250 requests a second.
- **Wait for states, not times.** The tests drive the bench's generator and checker directly, and strike once a count of acknowledgements or a status is reached. Only the test with proxies runs a whole scenario.
- **One attempt a request.** The client package retries and moves on, which would hide the answer that is being judged.
- **A linearizability model whose state is one number.** The log only grows, so each state is a prefix of the log as read at the end. That also settles every write left in doubt, and spares Porcupine a branch for each. A history of 15,857 operations, with 454 writes in doubt, was checked this way.

Keeping appends from a majority while elections succeed cannot be sustained: peers drop a link whose data connection is silent for 1.2 s. Two validators pass the lead back and forth in that time, 16 or 17 terms in a row, and the test repeats it.

## What they found

| Test | Fault in the product | Fix |
| --- | --- | --- |
| Four wiped, then four others killed | The status showed nine current voters during the last joint configuration, in which the old ID still counts as a failed voter. The cluster stopped | A voter is shown only after the swap, and is current only once it has applied that |
| A majority's disks full | The leader handed over to a validator with room, which the full ones could not elect | A stalled leader hands over only if the median disk is four times faster |
| Tenfold flood; a dead leader | On equal disks, one peer's short sync made the leader's look stalled | The same, and a reported delay falls no faster than time passes |
| Five leader changes | A validator that had just restarted handed the lead straight back | The wait for steady links counts from the start of its term as leader |
| Shared proxies | One flooder cost the others 3% to 9% of their writes. The first window was 12 times too large for the disk, and an ingress's share was a few writes | The window shrinks to twice the rate on a busy disk, and the lightest gateways always meet 12 KB of credit. The loss is under 0.2% |

An overdraft of 8 KB on top of the credit did as well as that floor, but raised the p99 of a simulated tenfold flood from 87 to 115 ms. The floor raised it to 99.

Still open: when 300 gateways flood with 4 KB writes, the fair rate swings, and one second in eight or nine commits about half the usual number.

## Whether they can fail

| Planted bug | Caught by |
| --- | --- |
| A leader reads with no read index | `TestWokenLeaderServesNoStaleRead`, `TestWritesAndDefaultReadsAreLinearizable` |
| The counter is not copied into a file's name | `TestForgetfulValidatorMakesNoMajority`, both restores over old files |
| A conflict does not return its credit | `TestEveryExitReturnsItsCredit` |

The three were planted together, and only the tests named were run against them.
