# A trimmed Kafka group turned idle once its member had exited

Found by a black-box test by a model that had not written the code. It was left over from [an earlier fix](running-kafka-group-is-not-called-trimmed-if-no-broker-has-the-key.md).

## How it showed

No broker had the archive's key, and a member exited on its error. Ten seconds later its shard was listed as `idle`, and `--skip-trimmed` did nothing.

## Cause

The coordinator's release of its lease dropped the note that the group lacked the key.

## Fix

A coordinator's saves and releases keep that note. A claim still clears it.

## Test

`TestAKafkaGroupStillLacksTheKeyOnceItsCoordinatorHasLeft`, and the script of this name.

## Cost

A rule of level 5. No lower level has the note.
