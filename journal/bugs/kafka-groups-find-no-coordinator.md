# With one link between two followers cut, some Kafka groups could never join

Found by a black-box test by a model that had not written the code.

## How it showed

Three of twelve kcat groups got nothing in 60 s, although every validator was current.

## Cause

Each validator hashed the group's name over the brokers that it heard itself. For some names, none named itself.

## Fix

The leader's pulses list the brokers, and every validator uses that list. Under a leader of an older release it still uses its own.

## Test

The script of this name.

## What else was weighed or tried

Rendezvous hashing, or letting whoever is asked claim the shards, would seat a first member. A second one that asks across the cut link would never be told of the holder, so neither was built.

## Cost

About 30 bytes for each broker in a leader's pulse.
