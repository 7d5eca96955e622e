# A Kafka commit with metadata for many partitions was never answered

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

kafka-python committed 1,024 partitions with 256 bytes each. The validator closed the connection, and the client repeated the commit for ever.

## Cause

A request could have only 128 KiB, since the library that parses them may take 224 times its size.

## Fix

A commit is parsed as it arrives, and charged for what is kept. Metadata that is too long is read past, so it gets its error too.

An answer also had one deadline of 30 s, so a thin line never got a large one. That lead came from reading the code. Each 128 KiB now has its own.

## Test

`TestACommitOfAnySizeIsAnswered`, `TestACommitIsReadAsKmsgReadsIt`, `TestAThinLineGetsALargeAnswer`, and the script of this name.

## Cost

A client that reads slowly holds its answer's memory for longer, within the half of the buffers that Kafka's clients may use.
