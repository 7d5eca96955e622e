# A new validator on a removed one's host got other ports

Found by a black-box test by a model that had not written the code.

## How it showed

`weir init --add` chose ports 7411 to 7413 with no word, while the runbook and its firewall use 7403.

## Cause

The folder never learnt of a removal.

## Fix

[It now does](certificates-go-to-former-hosts.md). If the ports still seem taken, and every validator has the usual ones, `--add` refuses and asks for a removal or a port. A removed name can be laid out again, and gets new keys.

## Test

`TestARemovedValidatorGetsNoKeysAndFreesItsNameAndPorts`. The script is `test/known/fixed/new-validator-on-a-former-host-gets-other-ports.py`.

## Cost

The first validator to share a real host with an existing one must be given its port.
