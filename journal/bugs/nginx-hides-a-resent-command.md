# A command that nginx had resent took effect, and exited as refused

Found by a black-box test by a model that had not written the code.

## How it showed

The leader was killed while it held `weir gateway revoke`. The command exited with 3, and the gateway was revoked once the cluster was back.

## Cause

nginx had begun to resend commands. The client saw only the second validator's 503, since validators heeded `Weir-Proxy: resent` only on writes.

## Fix

A validator answers a resent command with 504 in place of 503 or 429. `weir gateway import` exits with 4 and not 3 once it has begun to send, and `weir found` does so after a proxy's 502.

## Test

`TestTheRefusalOfAResentCommandLeavesItInDoubt`. The exit codes of `import` and `found` have no test of their own.

## What else was weighed or tried

Reading the header in the client would not have helped users of plain HTTP.

## Cost

A validator of an earlier release still answers 503, so the new nginx file belongs after the upgrade.
