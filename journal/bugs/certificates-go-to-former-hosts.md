# `weir certs` sent new keys to former hosts

Found by a black-box test by a model that had not written the code.

## How it showed

After a move, the printed commands copied a validator's new private keys to its old host, and a replaced CA shut it out. Removed validators got new keys too.

## Cause

The folder from `weir init` knew only where each validator had first been laid out.

## Fix

The folder has one list of present members, each at the host in its own `weir.yaml`, and every step reads that. `weir validator remove` and `add` tell the folder beside the profile. Where there is none, a removal prints `weir init --remove NAME`.

## Test

`TestAMovedValidatorsKeysGoToItsPresentHost` and `TestARemovedValidatorGetsNoKeysAndFreesItsNameAndPorts`. The script is `test/known/fixed/certificates-go-to-former-hosts.py`.

## What else was weighed or tried

Asking the cluster for its members would fail just when expired certificates have stopped it.

## Cost

A moved validator's new certificate no longer names its former host.
