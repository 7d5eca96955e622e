# A sale that was on its way during a declaration was paid in both spellings

A model that had not written the code found it. No release had it.

## How it showed

A sale left one outbox through a follower that was 300 ms from the leader. A spelling was declared meanwhile, and the sale was repeated in that spelling at a second outbox. That one looked the old spelling up, found nothing, and paid. The first write was then ordered too.

## Cause

Only the ingress compared a write's stated spelling with the gateway's. The leader checks retired keys again, but never hears the statement.

## Fix

Each `Forward` says which version of the gateways' registry its writes were checked by. The leader refuses a write of a gateway with a declared spelling if that gateway's page has changed since, and any write of a gateway whose declaration is proposed and not yet applied. The retry meets a current ingress.

| Option | Verdict |
| --- | --- |
| Send each write's statement to the leader | Packed batches have no place for it, so it would be a second list beside each. |
| End every session at a declaration | An ingress that lags would go on checking by the old spelling in its new session. |
| Have outboxes wait five seconds after a declaration | An accepted write has no last moment at which it can commit. |
| **A version in each `Forward`** | Chosen. It is exact, and stores nothing. |

## Where else we looked

The leader already checks keys, suspensions, bundles and deadlines again. Those are all the rules by which the ingress judges a write from the state.

## Test

`TestNoWriteThatWasCheckedBeforeADeclarationFollowsIt` failed without it.

## Cost

A few bytes in each `Forward`. A gateway with a declared spelling can get `catching_up` for a moment when a neighbour in its page is registered or changed.
