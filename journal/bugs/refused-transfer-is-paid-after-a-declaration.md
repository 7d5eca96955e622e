# A transfer was paid after its caller had been refused for its spelling

A model that had not written the code found it by changing a gateway's spelling under load. It was in no release.

## How it showed

In 50 changes, 230 transfers that had ended in 400 were paid. One whose `DELETE` had got 400 was paid too.

## Cause

A transfer in another spelling becomes `lost` and keeps its payload, in case the declaration is a mistake. A later declaration sent it, although its caller had since heard that it was not stored.

## Fix

The step that refuses a `PUT` or a `DELETE` drops that payload. A `GET` drops nothing, so an operator can look at a backlog. The same load then paid no refused transfer.

## Test

`TestALaterDeclarationSendsNothingThatWasRefused` and `test/known/fixed/refused-transfer-is-paid-after-a-declaration.py`.

## Cost

After a mistaken declaration, a caller who was refused must put the transfer again. A refusal still says nothing of what another outbox holds.
