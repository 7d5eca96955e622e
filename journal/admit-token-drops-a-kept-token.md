# `--admit-token` dropped a token that `--keep-tokens` named

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A log was restored twice with `--admit-token`. The second restore took `--keep-tokens recovery`, and that token then no longer worked.

**Cause.** The admitted token takes the name `recovery` from any that has it. The kept tokens were matched by name afterwards.

**Fix.** The command refuses to keep a token whose secret the new epoch would lack. A second name for the admitted token was weighed, but the manual promises this one.

**What that broke.** A second tester showed that `--keep-tokens recovery` had been the only way to keep no old token, so a leaked one now had to be kept. `--admit-token` by itself now keeps none, however many there are. It had already done so for a sole token.

**Test.** `TestAnAdmittedTokenDisplacesNoneThatIsToBeKept`, which failed without each part. The first script now stops at the refusal, and the second passes.

**Cost.** With `--admit-token` alone, the command no longer asks which other tokens to keep. It lists the tokens of the new epoch.
