# A pod that changed nodes was taken for the same host

Found by a model that had not written the code, in an attempt to break [a fix](voter-that-missed-a-roll-votes-for-a-former-host.md).

## How it showed

Under the shipped Kubernetes manifest, that bug's sequence still acknowledged one position twice.

## Cause

A pod keeps its name and its paths on another node, and its image has no machine ID. Its marker stays in the former node's `/dev/shm`.

## Fix

`$WEIR_HOST` takes the place of the host's name, and the manifest sets it to the node's. The instructions for Podman use the host's network, and so its name.

## What else was weighed

With no machine ID, every new boot could count as a move. That needs no setting, but in any container one lost disk and a power cut would then need an operator.

## Cost and limits

A manifest of the operator's own must set that variable too. With it, a lost volume needs a vouch if another pod of three changes nodes in the same outage.

## Test

`TestAPodOnAnotherNodeIsOnAnotherHost` failed without the variable.
