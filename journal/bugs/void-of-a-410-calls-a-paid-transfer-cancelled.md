# The void behind a 410 made other outboxes call a paid transfer `cancelled`

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox of 0.4.0 paid a transfer. Its repeat at a new replica rightly got 410, which committed a void under the derived ID. A replica of 0.5.0 then answered `cancelled`, and told its caller to use a new reference.

## Cause

The fix in 8832bf66 sent a void for every name that it turned down, and 0.5.0 believes any void.

## Fix

A name from before the upgrade gets a void only if a search of the log shows that no old ID has paid its payload (`outbox/oldvoids.go`).

## Test

`TestNoVoidIsSentForWhatAnOldIDHasPaid`. The script is `test/known/fixed/void-of-a-410-calls-a-paid-transfer-cancelled.py`.

## What else was weighed or tried

Validators could hide such voids from old clients, but outboxes are upgraded before validators. Sending no void for any such name would let a replica that started earlier pay it after the 410.

The search cannot tell if the records are trimmed, if it passes 64 payments or 3 s, or if a `DELETE` gives no payload to compare. Then no void is sent. The manual has the caller wait until the gateway's folders have emptied, which is safe without a void, while nothing protects a caller whom 0.5.0 tells `cancelled`.

## Cost

One search for each such name. In the cases above, the 410 has no record behind it. A replica of 0.5.0 can still say `cancelled` of a transfer that waited in a third folder during the search, and is paid under its old ID afterwards. [That stays open.](old-backlog-is-paid-after-its-void.md)
