# Checks of the order of epochs and of Kafka's port

A model that had not written the code made these checks, on real processes unless they say otherwise.

## What held

- `weir vouch --after` worked with an archive under load, with a sole voter, and with a missing voter once that was named. It kept every acknowledged write, and a repeat began no second epoch. Its refusal left the cluster taking writes.
- An epoch dated four months ahead stood in for a fast clock. A restore on blank hosts followed it by the archive, and a restore of an older backup followed it by the host's note.
- After 0.6.0 had restored one backup twice, a writer of the first restore waited and named `--after`, which let it go on.
- After every folder had been emptied in turn and filled from its peers, a quiet partition still passed a trim, and those that had lost a record did not.
- Two plain vouches beside 0.6.0 each drew a random epoch, and one at level 6 was dated. `weir write --epoch` followed each from the earlier ones, and no record was lost. A vouch after a crash just as the level rose still drew a random one, which writers followed by descent.
- The adapted scripts and tests, read against those of 0.6.0, were as strict.

## What did not

| Find | Now |
| --- | --- |
| [A stale Kafka client could commit over a new one](bugs/stale-kafka-client-commits-over-a-new-one.md) | Fixed |
| [A mixed cluster gave two Kafka offsets, ignored `--after` in silence, and let 0.6.0 follow a dated epoch](bugs/epoch-in-an-upgrade-gives-two-kafka-offsets.md) | Fixed |
| A trim of over 128 MiB guessed at its writers even in calm times. A unit test showed that. | It takes more steps. A worker that claims a quiet shard behind it waits for them. |
| With a million gateways, noting a trimmed record's writer took 1,829 ns, since a map was sorted again and again. | 37 ns, by `BenchmarkNotingAMillionWriters`. The list keeps its bound of 16,384. |
| [A rush calls a quiet partition trimmed](bugs/rush-calls-a-quiet-kafka-partition-trimmed.md) | Fixed |
| A host notes only its last restore, and no later vouch. If a fast clock dated that, a restore of an older backup lies before it. | Writers wait, and name the command that ends that. [The entry](epochs-in-order.md) now says so. |
| [With `epoch:N,move:N`, a move that a restore undid could pass for the next](bugs/undone-move-lends-its-number-to-the-next.md) | Fixed |
