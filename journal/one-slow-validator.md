# One slow validator

**Problem.** Far under capacity, one follower that was cut off or paused behind the shipped nginx took 98% of a gateway's rate. Its `no_leader` paused the whole gateway, and nginx kept sending to it.
A follower on a 20 Mbit/s link went on accepting writes, and left 1,150 a second `unknown`.

## Whom a hint speaks of

A new reason would have been unknown to old gateways, so the reasons stay and a result gains a `scope`.
A validator that is cut off cannot know whether the others work. So `validator` means only "another may do better", and the pacer bounds the damage when none does: three attempts for each write in flight, and then the hint is obeyed.
A validator that reaches a majority and is not behind says nothing, so an election still pauses everyone at once.

The rule is in the `Pacer`, and not beside `lookups_busy` in `Alone`. It needs no count for each write, and the Go client, the outbox and the load generator share it unchanged.

## nginx

Free nginx makes no health checks. We read `ngx_http_upstream.c` and `ngx_http_upstream_round_robin.c` of 1.22.1 for these facts:

- A 503 counts against a server only if the request then moves on, and a POST that was sent moves on only with `non_idempotent`.
- `non_idempotent` covers every condition on its line. With `error` or `timeout` there, a second validator's refusal would hide a first attempt that may commit.
- Errors and timeouts count against a server whether the request moves on or not.
- A server that is out gets one request after each `fail_timeout`.

| Option | Verdict |
| --- | --- |
| `error_page 503` to a second try, with no marking | The second try meets the same validator one time in nine. Not built. |
| `least_conn`, and no resending | A paused validator draws only a request or two, but each waits for its gateway's whole timeout, 10 s in the Go client. Not built. |
| Mark on every 503 | An election would put all the validators out, and a paused leader back in with the rest. Hence `Weir-Proxy: reroutes`. |
| **`http_503 non_idempotent` alone, a 500 ms timeout, and a marked second copy** | Chosen. `$upstream_bytes_sent` tells a request that was sent from one that was not. |

The price is that commits slower than 500 ms put healthy validators out too. If all go, requests take the patient route, as they did before. If a few are left, `max_conns` keeps them from drawing everything.

A resent write can be a duplicate of its own first copy. The lab's checker took a duplicate after nothing but refusals as proof that a refusal had committed, so nginx marks such answers, and the checker leaves out that one inference for them.

## HAProxy

It cannot change a request between tries, so it resends nothing. Faster checks and `shutdown-sessions` end the waiting writes instead. Reads have a backend of their own, or every slow election would cut all tails.

## A thin link

| Signal | Verdict |
| --- | --- |
| The log is behind | So is that of a validator with a slow disk, which answers on time. It also stays behind for minutes after the link is back. |
| Writes wait long | Refusing writes removes the signal, so the validator would flap. |
| **The round trip on the bulk lane** | Raft keeps up to 16 MiB in flight to a follower that is behind. So the queue stands for as long as the link is thin, with or without writes, and is gone as soon as it is not. |

The black-box check once saw such a follower ready again for 1.1 s, just after commits had stalled. We found two ways for that to happen, and could not tell which it had been.
The lag that counted as clear rose with the commit delay, so a stall cleared a link that had not changed. And a new leader cleared the verdict outright. Now only a short lag clears it, or a new leader together with a current log.

The lab's `link` fault gives each connection its own turns, so grants overtake the log, and the old code left no write `unknown` under it. A real link has one queue. The lab shows that the validator leaves and comes back, and only separate machines show the harm.

On nine separate machines at 25,000 writes a second, one follower's network was capped at 20 Mbit/s for 14 s (one run). Goodput stayed at the offered rate, and about 100 writes were left `unknown` in all, 9 of them after the first 3 s.
The follower refused until the cap was lifted, and took writes again about 3 s later.

## Behind the shipped proxy files

With one follower of nine cut off or paused, at 1,000 writes a second, every group of gateways kept all of its rate behind either proxy. That is three runs each of `scenarios/one-cut-off.yaml` with either proxy and either fault, on an 8-core machine.
A gateway that sends one write at a time kept 94% to 98% of its rate over the next 20 s. Those are medians of nine runs of `BenchmarkOneWriteAtATime` in `internal/lab/proxy`, whose single runs ranged from 65% to 142% as the host's speed changed.
