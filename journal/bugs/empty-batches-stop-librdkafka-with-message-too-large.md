# Empty batches gave librdkafka "message too large"

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

One partition was quiet while the log took other writes. `kcat -G` exited within seconds, and confluent-kafka got `MSG_SIZE_TOO_LARGE` at every fetch.

## Cause

[A fix](kafka-client-that-closes-commits-past-its-backlog.md) sent empty batches in place of markers. librdkafka takes each for a message that did not fit, and gives up after about ten. That fix's script sent only one.

## Fix

They are gone. Such a client gets nothing there, as in 0.5.0.

## Test

`TestAClientThatMayBeLibrdkafkaGetsNoMarkerAfterARecord`, and the script of this name.

## Cost

[A quiet partition can be called trimmed](quiet-kafka-partition-is-called-trimmed.md) again.
