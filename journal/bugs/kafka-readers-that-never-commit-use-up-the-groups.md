# Kafka readers that never commit used up the consumers

Found by a black-box test by a model that had not written the code.

## How it showed

A job gave a random `group.id`, as its library demands, and never committed. After 128 runs, it and every new group were refused. No release had this.

## Cause

[A fix](undone-kafka-group-starts-again-unwarned.md) made a consumer at each new group's first OffsetFetch.

## Fix

OffsetFetch only asks where such a consumer would start, and whether it may. A join or a commit makes it.

## Test

`TestAskingForANewGroupsOffsetsMakesNoConsumer`.

## Cost

A group that has neither joined nor committed has no saved place, so each of its starts is at the oldest record of that moment.
