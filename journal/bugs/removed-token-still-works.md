# A cut-off validator gave a removed token five more minutes at each start

Found by a black-box test by a model that had not written the code.

## How it showed

A validator missed a token's removal, and was cut off. After five minutes it refused that token's reads, but served them again after each restart. The profiler and the status stayed open for ever, also at an empty validator for the removed `founder` token.

## Cause

The life of the list of tokens began anew at each start, and only reads and commands looked at it.

## Fix

The life now goes on across a restart. Every ten seconds a current validator sets the modification time of `weir.lock`, and a start counts from there. That needs no sync and no new format, and a date that is lost only ends the life sooner. The profiler and a gateway's outbox report are refused wherever records are.

## Test

`TestARestartGivesARemovedTokenNoMoreTime`, which fails without the fix, and `TestAnOldListOfTokensAdmitsNobody`. In the first script, records and the profiler are now refused in both of its forms.

## What else was weighed or tried

Giving no time at a start would stop the readers of a survivor that restarts in a short outage.

## What is left, and why

The status stays open, as `removed-token-still-sees-a-status` shows. A validator with no leader cannot tell a removed token from the operator's, since it holds the same bytes and hears the same silence either way. To refuse both would end `weir status` five minutes into every outage, which is when it is needed, and `weir found` needs it from empty validators.

Leaving the gateways' names out of that status was built and undone: `weir status`, also that of earlier releases, then says that no writes are waiting.

## Cost

A validator that has not been current for five minutes serves no `min_position` read after a restart, and no profile. A restart can shorten the five minutes by ten seconds.
