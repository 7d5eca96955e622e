# Validators state the outboxes' turns after a restore

## The problem

A restore frees IDs, and each goes to whoever writes it first. Outboxes of 0.6.0 each timed their own wait, from their own `--check-every`, and only for the requests that they held at the restore. So a late `PUT` could pay a cancelled sale, a late `DELETE` could cancel a paid one, and replicas with different settings did not wait for each other. An outbox also called a transfer paid on the log's word and stored nothing, so nobody might be left to pay it again.

## The decision

Each validator counts the time for which the log has taken writes in the epoch, and all take the longest count. The leader passes on what outboxes have yet to send. Any validator then states a turn in every check-in (`api.TurnAt`). An outbox obeys it with every request, old or new. It also stores any payment or void that it tells a caller of.

| Question | Options | Choice |
| --- | --- | --- |
| Which new requests wait? | Those dated before the epoch, or all | All. A caller's clock may be five minutes fast, which is longer than all the turns, and a busy outbox held new transfers behind its backlog anyway. That wait falls from 80 s to 60 s. An idle outbox's rises from nothing to 60 s. |
| When is a found payment sent again? | With the outbox's own, or after all others' | After. Otherwise a `GET` of a refund at a replica could put it before its charge. This took a fourth turn, and no new notice, which validators of 0.6.0 would have refused. |
| Who keeps the turn? | Each validator, the leader when asked, or the leader in batches | The last, but every validator sends its count. See below. |
| How long is a turn? | The outbox's setting, or the log's | The log's, 30 s. No outbox asks for the epoch less often. |

## What the leader keeps

We planned to forward each check-in to the leader, and to delete the notices between validators and the outbox's own count. We did not build that, for two reasons.

- A follower of 0.6.0 answers from the notices that the leader passes on, and a validator of 0.6.0 states no turn. So both the notices and the count are needed through a rolling upgrade.
- Notices travel in batches. With 35,000 gateways, forwarding would put about 9,000 questions a second to the leader, in the rush that follows a restore.

At first each validator counted the time by itself, which we took to be safe since no count is ever too high. That was wrong. An outbox whose count is late sends its found payments after another's voids. The outboxes' own counts have the same skew, and lost a sale in 40 of 150 runs of a test. So the leader now sends its count every second, and an outbox's own count gives the others one more turn, which makes the wait 90 s at validators of 0.6.0. A validator that has just joined first listens for a quarter of a turn.

That left two skews, and each cancelled a paid sale on real processes. A leader that had just restarted began at zero, while a follower kept its count. So now every validator sends its count, and none goes by a lower one. And an outbox at a validator of 0.6.0 may begin its own count a turn late, while another obeys a stated turn. So below level 6 validators give that further turn too.

The outbox's count also has a lasting use. If the restored log lacks the gateway's key for a while, validators' time runs out while no outbox can speak. An outbox whose key was refused therefore waits for its own count too.

## Own payments go first

At first a found payment kept its place among an outbox's own, so that a refund could follow a charge that had only been looked up. That held own payments back until the second turn, when other outboxes could send them out of order. Both orders cannot be kept by turns alone, and only that of accepted transfers had been promised. So a found payment now holds up nothing.

A `PUT` of a found payment gives it a new place, at the end. Clearing its mark in place was not enough: a refund that was found before its charge was put went first. What follows a restore then is in [a later entry](payments-pass-unpaid-transfers.md), which replaces a rule that compared two times.

## What it does not cover

An outbox that is away for the first minute is not waited for, since a restored log does not know which outboxes there are. It reports what was overturned. An outbox that holds another payload under a name does not store the winner's when it calls that one paid.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

An outbox looks up the transfers whose payloads have expired. If they are many, as after a salvage, it sends meanwhile, and lists a problem until it is done.

| From | An outbox also sends | Once the gateway's other outboxes have sent |
| --- | --- | --- |
| The start | Its own payments, and the voids that the log had answered | |
| 30 s | A payment that it had heard of as a duplicate, and those behind it | Their earlier payments |
| 30 s | The payments that it had only found in the log, as for a `GET` | Their own payments |
| 45 s | Every other void, since its transfer may have been paid | All their payments, 15 s before |
| 60 s | Every other transfer, since it may have been cancelled | Their voids |

The others wait for an outbox for as long as it takes, or until it has been silent for two minutes. Only time in which the log takes writes counts, so the turns begin once the keys are confirmed. On a log that has ever been restored, an empty folder can also wait for 15 s after its validator's start, or for a minute after that of the whole cluster. A payment never waits with an unpaid transfer, and passes only what it had passed before the restore.

A final answer can still be overturned if the outbox that gave it is away during these turns. That outbox then names the transfer under `problems`, until you delete its notice. `store/OVERTAKEN` names a cancelled transfer that is now paid, which can read `lost` after a further restore. `store/REVERSED` names a `too_old` transfer that is now paid, and a paid one that is now cancelled.

After a growth, the outbox looks up every transfer and void that it holds, since old snapshots may have answered it. It checks the newest before it sends, and lists a problem until it has checked the rest. One that is missing is treated as after a restore. One whose ID the log has forgotten cannot be checked, and keeps its answer.
