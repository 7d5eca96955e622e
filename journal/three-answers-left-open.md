# Three wrong answers that are still open

Each is a [known issue](../docs/known-issues.md) with a script. No fix for any of them was built, and these are the reasons.

## A hidden resend reads `refused`

curl sends a write to the leader, loses the connection, and sends it again by itself to a follower. The follower refuses it, and the first attempt commits.

Take a follower that has lost its leader, and gets a write. In one history that is a first attempt. In the other the leader has already stored it, and passed it to a majority that this follower is not in. The follower's state and the request's bytes are the same in both. So an answer that is true in both must be `unknown`, and every refusal of a cut-off or overloaded validator would have to be that.

| Option | Verdict |
| --- | --- |
| Look for the ID in the follower's unapplied log | It ends the script's case, but not the one in which that follower lags. It also puts a search in the way of every refusal. |
| Close each connection after one write, since curl resends only on a reused one | It costs a handshake for each single write, and a proxy may still resend. |
| Answer `unknown` in place of every refusal | No caller could tell overload from a failure. |

A refusal is true of the attempt that gets it. Both clients and the outbox never let their libraries resend.

## A `GET` says `too_old` of a transfer that is paid later

A `PUT`'s 410 is final because it bars the name, also after a restore. A `GET` bars nothing.

Having it bar the name was tried in an earlier release, and [a `GET` then voided a paid transfer](bugs/get-that-waits-voids-a-paid-transfer.md). What is left is to give the state that is not final another name. That breaks callers of 0.6.0 who list or test `too_old`, and has not been tried.

## A deadline loses a payment that snapshots answered

Snapshots from before a growth answer 200, and the true log later finds the payment overdue. If a floor of the true log covers its time, another outbox may already have called it `expired`. One of the two answers must then give way, and the log cannot take back a floor.

While no floor covers it, the log could still take it. That needs a signed mark on a write, saying that it was paid before, in both clients and at the leader. Floors join across gaps of a minute, so at a busy gateway it would seldom help. [That case has since been fixed](bugs/deadline-loses-a-payment-that-snapshots-answered.md), by a check-in. Under a floor, the outbox reports the transfer as `lost`.
