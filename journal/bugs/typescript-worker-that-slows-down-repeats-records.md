# A TypeScript worker that slows down suddenly repeats records (open)

A model that had not written the code noted it as a lead. It is what [an earlier fix](typescript-worker-repeats-an-uneven-backlog.md) leaves.

A synchronous `apply` passed over 20,000 notes, and then took 25 ms for each of 500 payments. With no fault, it applied 312 of them twice, where the manual allows the last second's records. It skipped none. With 3,000 notes, in no fixed order, it repeated none.

A call is sized by the speed of those before it. One that holds the event loop for five seconds loses the lease, and its work is not saved. No size but a single record is safe against any slowdown. A thread that renews the lease would cure it, but would also keep the shard for a worker that hangs. It was not built. A worker that stores its own cursor goes on from there, so it should repeat nothing.

## Test

`test/known/bugs/typescript-worker-that-slows-down-repeats-records.py` shows it.
