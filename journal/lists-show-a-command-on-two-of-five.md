# A list shows a command whose answer is held back

**Found by:** A black-box test by a model that had not written the code. It is open.

**How it showed:** Three of five validators had rejoined after a restore, and one stopped. A revocation rightly got no answer, but `weir gateway list` said "revoked". The loss of both disks would undo it.

**Cause:** The lists show the applied state. Only records and answers [wait for a majority of all](restored-cluster-acks-on-a-minority.md).

**What a fix needs:** The lists must wait as the answers do, but not while an operator removes the absent members. We tried no code.

**Test:** `lists-show-a-command-on-two-of-five`, which is expected to fail.
