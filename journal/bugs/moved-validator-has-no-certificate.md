# A moved validator could get no certificate for its new host

**Found** by a black-box test by a model that had not written the code.

**How it showed.** It voted, but no client accepted it, and `weir certs renew` issued another certificate for the old host.

**Cause.** The layout knew only the host of the first plan.

**Fix.** A certificate also covers the host that the validator's own `weir.yaml` gives for it, which a move must change anyway.

**What is left.** The `scp` lines that `weir certs` prints still name the first host.

**Test.** `TestARenewalCoversTheHostThatAValidatorHasMovedTo`. The first script passes.
