# A validator answers `refused` for a write that is pending in its own log (open)

Found by a black-box test by a model that had not written the code. curl repeats a request by itself when its connection drops, and shows only the second answer. That is a refusal, though the first attempt then commits.

## What was tried

A validator without a leader remembered the IDs that it had in doubt, and answered their repeats with `unknown`. It does so before any signature is checked, so in seed 71 of `TestSeeds` a forgery got that answer too, which tells a stranger of a gateway's write. The change was undone. A sound fix must check the signature first.

## Test

`test/known/bugs/curl-is-refused-for-a-write-in-the-validators-log.py` shows it.
