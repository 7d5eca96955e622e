# After a restore, a confirmed key got another version, which shut its gateway out

It was found by a black-box test by a model that had not written the code.

## How it showed

A gateway was added and rotated after a backup. After the restore, `weir gateway confirm FILE` registered its present key as version 1. Its writes named version 2, and all got `unknown_key`.

## Cause

A write names its key's version, and the list has no versions.

## Fix

No version is signed, so it only says which key to try. After the first epoch, a write, lookup or check-in that fails under its own version is also tried under the gateway's oldest live key, if that is lower. The record stores the version that passed. So the key also goes on signing when a later rotation with `--keep-old` takes its number. We rejected a column of versions, since the operator may not know them once the cluster is lost.

## Test

`TestAfterARestoreAKeySignsUnderTheVersionThatItOnceHad`, which failed before the fix, and the script.

## Cost

Each request that names a version above the newest waits for the validator to show that it is current, which is a round trip to the leader. In a later epoch, a forgery for a gateway with two live keys costs two checks. A renumbered key that is retired may get `bad_signature` or `unknown_key`, and not `retired_key`.
