# A stray object barred a restore from S3

Found on release 0.6.0 by a model that had not written the code.

## How it showed

A killed upload left its `.new-N` in an archive's folder. Once that was copied to S3, a restore, a salvage and `weir archive list` all failed on it. A `.DS_Store` did the same.

## Cause

A listing of S3 kept such names, and they sort before every manifest.

## Fix and cost

They are those of [the hidden folder](hidden-folder-takes-a-restore-back-in-time.md).

## Test

`TestAListingPassesOverStrays`.
