# `weir recover` kept a removed token without asking

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A validator was down while the only token was replaced. The others were then lost, and the operator recovered it with the new token at hand. The removed token read later records, in three runs of three.

**Cause.** Only `weir restore` passed the operator's token to the check that both commands share.

**Fix.** The code that loads the options of both does so. Nothing else was tried.

**Test.** `TestARecoveryAsksAboutItsOnlyTokenIfTheOperatorHoldsALaterOne`, which failed without the fix. The first script now stops at the question.

**Cost.** A recovery with an unknown token at hand needs one more flag.
