# Secrets, certificates and alerts

Each fault here was reproduced on release 0.1.0, except the browser's CA and the container's volume, which were found by reading.

## Removed tokens

A validator checks tokens against the list that it has applied. A removed validator applies nothing more, so through `min_position` reads and backup requests it honoured a removed token for ever.
The fault is wider than removal: a validator that is cut off is in the same position, and so is one that was removed and cannot find out.

| Option | Verdict |
| --- | --- |
| Refuse only in the phase `removed` | It misses every validator that does not know. Kept as the quick half of the fix. |
| Pass a read barrier for every request | It ends reads without a leader, which are the purpose of `min_position`. |
| Trust no list until the first barrier after a start | My first plan. The black-box check promises that a validator with no session serves what it has applied, and a survivor that restarts in an outage is that case. Not built. |
| A life for the list, renewed by a barrier each second | Chosen, at five minutes. It outlasts an election or a restart many times over. The number is a judgement, not a measurement. |

What is left: a validator that is cut off honours a removed token for up to five minutes, and again for five minutes after each restart. In a longer outage, local reads stop.

I first put the check in `Authorize`. That would also have shut the operator out of the status, in just the outage that it is needed for. So the check sits on the calls that give records or take commands.
My first test of removal was "not current, and in the phase `removed`". It let a read through, because a validator still counts as current for a moment after its removal.

## Replacing the CA

Clients read their bundle once. The old test passed because it made a new client for each step.

Having our own clients watch the file would not help curl, Java or a proxy. So the old CA signs the new one, and client ports show that endorsement.
After a whole replacement, curl, Python, Node 20 and Java 17 all connected with only the first CA, and also with only the last.

The CAs of 0.1.0 have a path length of zero, so they cannot endorse. RFC 5280 exempts a certificate whose issuer and subject have the same name, but Go's verifier counts every intermediate, so reusing the name would not do.
For those CAs, `weir certs renew` asks whether the clients have been restarted.

## The browser's CA

Name constraints on the CA itself would make every new host need a new CA at 35,000 gateways. But a CA is only a name and a key. `browser-ca.crt` is a second certificate for both, limited to today's hosts
and to the life of their certificates. It works for a CA that already exists. Chromium opened the status page with it, and did not without it.

## Alerts

Both silent rules had tests, on series typed by hand that matched what their author believed. A rejoining validator reports no vote, so it left the count of voters as well as the count of current ones.
And after an outage there is no sample from an hour before.

Each rule now fires on real scrapes. A state is watched for 0.7 s and then held for as long as the rule needs, with its gauges fixed and its counters and ages rising at their measured rates.
That does not show how a rule behaves on a state that flickers. With the rules of 0.1.0, four of the scenarios fail: the two above, a stopped backup and an expiring certificate.

The backup rule needs no new metric. It compares the backup's position with the log's end 26 hours before, so it also catches a backup that runs and never catches up, and an idle log stays quiet.

## One key, two gateways

The commands ask, and the API does not, since sharing a key can be deliberate and programs cannot be asked. [Two lookups by key](lookups-by-key.md#who-has-this-public-key) says how they find a key's holder.

## Key files in Java

The `Gateway:` line above the PEM block is allowed by RFC 7468, and OpenSSL 3.0 and Python's `cryptography` 38 skip it. Java 17 has no PEM reader. Code that takes the text between the markers works; code that
deletes the markers and decodes the rest fails on that line. Moving the name into the PKCS#8 structure would mend that, but clients of 0.1.0 could then not use a new key file. The line stays, and the manual gives the Java code.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A validator's `peer.crt` proves its name to other validators. Its `client.crt` proves its host to clients, and `weir.internal` to the proxies.

Replacing the CA causes no outage, since the old CA endorses the new one. A client that trusts only the old one keeps connecting through four replacements.

Metrics name no gateway. They round sizes to 16 MiB, since gateways' payloads are compressed together, and exact sizes would let one test guesses at another's data.

A removed validator, or a clone that its peers reject, refuses reads, backups and the profiler. One that refuses reads, or is empty or unproved, gives anybody a short status with little more than `/metrics` shows. One that is not current answers an unknown token with `catching_up`, since it may be new.

Clients follow no redirect, and send no token with a write. They ask an `http://` endpoint for `/v1/info` first, so a mistyped scheme leaks no token. The commands send none over `http://` if the profile uses TLS. They and the Go client honour `HTTP_PROXY` and `HTTPS_PROXY`. The status page keeps its token in the tab's session storage, so give it a read token.

Before you add a removed name again, run `weir certs renew NAME`. The process at the listed address then joins, and every certificate that is dated before its own stays void, unless a restore gives that validator a new address. Their holder learns only the log's identity and members. The log remembers 1,024 removed names.

- **Figures of the whole cluster** must never be summed. Take the `max` over the validators where `weir_ready` is 1. They include `weir_over_capacity`, `weir_commits_per_second`, `weir_backlog_writes`, `weir_archive_lag_seconds`, `weir_consumer_lag_seconds` and `weir_waiting_writes{of}`. The label `of` is `all`, or `without_largest` for a figure that no single gateway can raise.
- **Counts of the writes that entered at one validator** should be summed. They include `weir_writes_committed_total`, `weir_writes_failed_total{outcome,reason}` and the histogram of waits, `weir_ack_seconds`.
- **The rest describe one validator,** such as `weir_is_leader`, `weir_sync_delay_seconds` and `weir_disk_free_bytes`.

`weir_capacity_limit{stage}` names the limit: `disks`, `cores`, `leader` or `links`. The disks are measured at any load, but a cloud's cap and the other stages show only once a queue has formed there.

To see where writes wait, use the histogram `weir_stage_seconds{stage}`. The validator that takes them is `checking`, `gathering` and `packing` them, and then `awaiting` the leader's answer. That last stage includes `handing` them to the link, and the leader's `ordering` and `committing`.

| Message | Means |
| --- | --- |
| `handing over` | The leader is stepping aside, and `why` gives the cause. |
| `an administrative command took effect` | Every validator logs each command, with its token's name in `by`. |
| `refused a second process under a validator's name` | A clone is running at `from`. |
| `refused a connection to the peer port` | The caller has a wrong or expired certificate, or none. |
| `retiring this validator's Raft ID…` | Its folder may have lost something, so it rejoins. |
| `dropped lines of this log…` | Nothing was reading standard error, and a validator never waits for that. |
