# `--admit-token` dropped a token that `--keep-tokens` named

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A log was restored twice with `--admit-token`. The second restore took `--keep-tokens recovery`, and that token then no longer worked.

**Cause.** The admitted token takes the name `recovery` from any that has it. The kept tokens were matched by name afterwards.

**Fix.** The command refuses to keep a token whose secret the new epoch would lack. A second name for the admitted token was weighed, but the manual promises this one.

**What that broke.** A second tester showed that `--keep-tokens recovery` had been the only way to keep no old token, so a leaked one now had to be kept. So `--admit-token` by itself was made to keep none, as it already did for a sole token. A third tester then followed the new advice with an unchanged configuration, which brought back the removed founding token. With several tokens, the flag is now enough only if the admitted token is the one in the operator's profile or `$WEIR_TOKEN`.

**Test.** `TestAnAdmittedTokenDisplacesNoneThatIsToBeKept`, which failed without each part. The first script now stops at the refusal, and the others pass.

**Cost.** With `--admit-token` alone, and that token at hand, the command no longer asks which other tokens to keep. It lists the tokens of the new epoch.

**What is left.** With `--keep-tokens`, or a sole token, the flag still admits whatever the configuration names, even a removed token. A fourth tester showed that two pieces of advice led there. They now say to change the hash first. A refusal in those cases was not tried, and `test/known/bugs/admit-token-admits-a-removed-founder.py` is expected to fail.
