# Forgeries through an edge got their victim's writes refused

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, forgeries of 30 KB under a light gateway's name got 17% to 35% of its writes refused.

## Cause

An edge joins many clients' requests. The validator screened that message as one sender's, before any signature check, so a forgery's size and refusal passed to the writes behind it.

## Fix

The edge marks where each client's request begins, in the new field `starts`. At a mark, the validator counts what lies ahead only as it would another request that awaits its check. An older validator ignores the marks.

## What does not work

Keeping connections with no commit in messages of their own would leave out every gateway that connects afresh for each write.

## Test

`TestAnotherSendersForgeriesGetNoWriteRefused` and `TestAValidatorLearnsWhereEachClientsWritesBegin` fail without the marks. The script is `test/known/fixed/forgeries-at-an-edge-count-against-their-victim.py`.

## Cost

Up to 67 bytes for each message. A few more writes may be checked and then refused.
