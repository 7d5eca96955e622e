# If both outboxes wait, a transfer that was put late is not spared

It was found by a black-box test by a model that had not written the code.

## How it shows

With `--remember-ids 0`, a sale is put 2 s after its creation, while the gateway's other outbox pays later ones. Both then wait, and report. The later sales are trimmed, and the first ends `too_old`. It is not paid, and its outbox lists it.

## Cause

A report says when the oldest transfer was accepted, and not when it was created. An outbox that lags gets a margin of 5 s for that, but [those that keep abreast](outboxes-that-both-wait-lose-the-older-backlog.md) get none.

## What was tried

We gave them the margin too. The script then passed, but failed again with a sale that was put about 8 s late. By reasoning, and not by measurement, it would also cost most in a rush: if a backlog was accepted within seconds, the margin covers every ID that is paid from it, so all are kept and each tombstone is made twice. The peak's scenarios have such gateways. So it was undone.

A full fix needs the time of creation in the signed report, which changes the protocol.

## Fix

Outside a lab, [IDs are remembered for at least a day](../the-horizon-guesses-nothing.md), so no write that is younger can be `too_old`. The sparing of backlogs is gone.

## Test

`TestOnlyALabForgetsAnIDWithinADay`. The script now asks for the shortest setting that the log takes.
