# Kafka offsets changed after 1,024 epochs

Found by a black-box test by a model that had not written the code.

## How it showed

A sole voter of 0.6.0 was vouched for 1,025 times. Nearly every record then had another offset, and a client's stored one was refused.

## Cause

Offsets were sums over the epochs that the log remembers, and it forgets all but the last 1,024.

## What is left

An epoch's offsets now follow from its own date, so only the records of forgotten epochs get new ones. An offset from such an epoch is refused, as its cursors are, and is never taken for another record. That is a known issue.

## What else was weighed or tried

To keep those offsets, the state would need the number and the first position of every epoch for as long as the archive serves its records, which has no bound. The first script was tried again, but a sole voter's vouch now takes 35 s, so it would run for ten hours.

## Test

`TestAForgottenEpochsOffsetIsRefusedAndNoOtherChanges`.
