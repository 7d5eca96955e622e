# kafka-python failed some of its starts

Found by a black-box test by a model that had not written the code.

## How it showed

Between 12 and 30 of 80 starts of kafka-python 2.0.2 failed, or took Weir for Kafka 0.8.2.

## Cause

It follows ApiVersions with Metadata in version 0, at which the port closed the connection. The client then dropped the first answer too.

## Fix

The port serves that version, in which an empty list asks for every topic.

## Test

`TestMetadataOfVersionZeroListsEveryTopic`.

## Cost

None.
