# A removed token reads at a validator that is cut off

Found by a black-box test by a model that had not written the code. It is open. The fixes below were only reasoned, and none was built.

## How it showed

A token was removed while a validator was down. That started with no way to the others, and served the token five records with `min_position`.

## Cause, and what a fix would take

That validator sees the same whether or not a token was removed. So it must either refuse every read in an outage, or the removal must wait five minutes whenever a validator is away. The first ends reads with `min_position` as the way through an outage. The second changes only when the command returns.

## Test

`test/known/bugs/removed-token-reads-at-a-cut-off-validator.py` is expected to fail.
