# A Kafka client at offset 0 skipped whatever was trimmed

Found by a black-box test by a model that had not written the code.

## How it showed

kcat followed an empty partition from its beginning, and was paused while 30 records committed and 20 were trimmed. It went on at 21 with no error.

## Cause

A client's offset moved only with its partition's records. Until the first, it stayed at 0, which the port took for the oldest record at every read.

## Fix

Offset 0 is turned into a position once, as the partition opens, and the jump in `conn.read` is gone. A fetch that finds no record now answers with a transaction's marker at the reader's place. The client steps over it, and so holds a real offset that any validator can judge.

Only version 11 of Fetch gets markers. The five clients that the manual lists use it. An older client is protected while it keeps its connection, and the rest is the open bug `old-kafka-clients-keep-offset-zero`.

## Test

`TestAClientWithNoRecordYetIsToldOfATrim`.

## What else was weighed or tried

These were judged from the clients' sources and the earlier trial with a stub, and were not built.

| Option | Why not |
| --- | --- |
| Give the oldest record's real offset as the earliest. | sarama and kafka-go compare a stored offset with it. sarama would then say "out of range" for a trimmed one, and kafka-go would skip ahead in silence. |
| Send markers to every client. | kafka-go and kafka-python 2.0.2 hand them to the program as records. |
| Send empty batches. | They made kafkajs spin and kafka-go repeat records, and kafka-python 2.0.2 indexes a batch's last record. |

## Cost

A quiet partition's answer grows by 78 bytes whenever the log has moved. A client whose quiet partition has passed records that a restore undoes now gets the error for an undone offset, as a native cursor does.
