# A stale Kafka client that has reconnected undoes a move back (open)

Found by a black-box test by a model that had not written the code.

An idle client that assigns its own partitions outlives a move and its connection. Its next commit puts the cursor forward again.

On a new connection, that commit looks like one from a client that has read on from the move. [An attempt to refuse it](old-move-stops-kafka-commits-after-a-restart.md) stopped those too, and was undone. So the script's control now shows the bug as well.

## Test

`test/known/bugs/reconnected-kafka-client-undoes-a-move-back.py` shows it.
