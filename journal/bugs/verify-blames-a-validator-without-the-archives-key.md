# `weir verify --cluster` blamed validators without the archive's key

A model that had not written the code found it, on 0.6.0.

## How it showed

Only one validator had the archive's key. A trim passed the place that the comparison had reached, and it exited with 1 on a healthy cluster.

## Cause

The comparison moved past a trim only on the answer `trimmed`. A validator says `repairing` instead while another can read those records from the archive.

## Fix

After `repairing`, it asks that validator where its log starts, and goes on from there if that is later. Matching the message would break with its wording.

## Test

`TestAValidatorWithoutTheArchivesKeyIsAskedWhereItStarts`.

## Cost

None. The read still waits out its timeout first.
