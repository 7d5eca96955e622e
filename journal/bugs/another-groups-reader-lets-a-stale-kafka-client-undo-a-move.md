# Another group's reader lets a stale Kafka client undo a move (open)

Found by a black-box test by a model that had not written the code. It is what [an earlier fix](reconnected-kafka-client-undoes-a-move-back.md) leaves.

Two groups share a token, and are both moved back to 11. One's client is restarted. The other's has been left running, against the manual, and asks for its committed offset. Its next commit is taken, and its group never reads 11 to 30 again.

A fetch names no group, so it counts for every group that its token may work. No fix is possible while groups share a token: the stale client and the other reader together send just what one honest client sends, which assigns its partition again. Comparing client IDs would not help with their defaults, and giving a fetch to only one group would refuse honest clients that start together. A consumer that `weir consumer add` makes has a token of its own by default, and then only an admin's fetch can do this.

## Test

`test/known/bugs/another-groups-reader-lets-a-stale-kafka-client-undo-a-move.py` shows it.
