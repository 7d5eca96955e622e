# The certificate alert cleared on files that could not be used

**Found** by a black-box test by a model that had not written the code.

**How it showed.** After a renewal that installed another validator's pair, a pair from another CA or a cut bundle, the metric gave a date two years off.

**Cause.** The metric only parsed the pair. A start also checks the name, the bundle and the chain.

**Fix.** It makes the start's own check, and gives zero if that fails. That is one more check of a signature for each scrape.

**Test.** `TestFilesThatWouldFailAStartHaveNoExpiry`. The first script passes.
