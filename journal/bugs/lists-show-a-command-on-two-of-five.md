# A list shows a command whose answer is held back

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Three of five validators had rejoined after a restore, and one stopped. A revocation rightly got no answer, but `weir gateway list` said "revoked". The loss of both disks would undo it.

**Cause:** The lists showed the applied state. Only records and answers [waited for a majority of all](restored-cluster-acks-on-a-minority.md).

**Fix:** The state notes its last command, other than a trim or a change of members, and each validator follows by its peers' pulses which entries a majority of all hold. A list or a match of gateways waits up to 3 s for that command to be held, and is then refused with `catching_up`. The status must always answer, so it says `unconfirmed` meanwhile, in its JSON and its text. `weir token list`, `weir bound` and `weir retention` are made from it, and they wait and fail in the same way. Nothing new is stored.

**What stays as it was:** The command takes effect on the validators that hold it, so they refuse a revoked key or a removed token. A `weir` of 0.3.0 does not know `unconfirmed`, and lists the tokens regardless.

**Cost:** It falls only on a cluster in which Raft's majority is less than one of all. A list can wait for one pulse. With too few in reach, `weir gateway rotate` is not sent while a command is unconfirmed, since it begins with a match. A validator that restarts then refuses the lists even if no command waits, since a checkpoint does not say when the last one was.

**Test:** `TestNoListShowsACommandThatOnlyTwoOfFiveHold`, which fails without the fix.
