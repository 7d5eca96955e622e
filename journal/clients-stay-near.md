# Clients stay near, and leave a silent validator together

**Problem.** A client began at a random validator and gave it ten seconds. Full requests went round all nine, and each route found each hung validator for itself. With four hung, outboxes took 30 to 122 s to send 5,000 transfers. With a region dark, outboxes stalled for 13 s and tails for 16 s.

## Telling silence from slowness

| Option | Against it |
| --- | --- |
| A timeout of two seconds | Slow disks, long commands and thin lines would never get an answer. |
| Probe every endpoint all the time | A million gateways would send nine million probes a second. |
| Send a late request to a second validator too | It doubles the load just when commits are slow. |
| **Probe only an endpoint that owes an answer, and then the others** | A loss costs each busy client up to eight handshakes at once. |

Only the last was built. An endpoint is probed after 0.83 s, which outlasts a change of leader. It is given up at 1.5 s, if another has answered meanwhile in a third of the time. That comparison protects a thin line, where all probes are slow: at 1 Mbit/s, with queues of 10 and 200 packets, no attempt was given up over HTTP or gRPC. In case probes do mislead, repeated verdicts double the wait.

At first the others were probed one after another, to save handshakes. A client then moved to a hung neighbour, and took 4.5 s. Now the near ones are asked together, then the rest, and any that has yet to answer is passed over.

## Nearness

Clients measure it, since a setting would be one more thing for each merchant to get wrong. Endpoints within a quarter and 4 ms of the quickest count as equal, and keep a random order, so that clients do not all pick one. Preferring near validators would send every reader to a region that has just returned, so `/v1/info` says when one is behind.

A tail that has moved stays where it is while records come. Backups keep their own choice of validators.

| Measured on one busy machine | Before | After |
| --- | --- | --- |
| Eight outboxes start with 5,000 transfers each, and four of nine validators hang | 30 to 122 s | under 1 s |
| The longest gap from an outbox to a tail, when their region and one more validator are paused or cut off (ten runs) | not run | 1.60 to 1.61 s |

The first gain comes from the probes at the start, and the second from the verdict.

## Names

A link looked its peer up at each dial, within the dial's second. So 0.8 s of lost packets stopped all commits for as long as lookups failed. Lookups now run beside the dials, and a name keeps its last addresses. A client takes each address for an endpoint. Racing them in the dialer would have been less code, but a paused process wins that race.

HAProxy has a resolver. It was not enough: after a move, a write still went to the old address on a pooled connection, and hung. Keep-alives now end those, and a write gets 8 s. We first relied on `tcp-ut`, and the test then failed seven runs of eight. `strace` showed that HAProxy 2.6 ignores it on a `default-server` line, and for a server given by name.

| For nginx 1.22 | Against it |
| --- | --- |
| `resolve` on each server | It needs 1.27.3, and a shared zone, which slows TLS resumption. |
| A variable in `proxy_pass` | It has no pool, so each write costs a handshake. |
| A second hop through its `stream` module | Every write pays for it, and failed lookups stop new connections. |
| **A script that rewrites the addresses and reloads** | nginx must be started through it. |

## A full HAProxy

It queued writes for up to 5 s beyond its pool. It now answers 429 itself. That answer carries a `pace`, since one without would lift the gateway's limit in the middle of a rush.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

List every validator, or a name for them. A client uses the nearest that are current, and leaves one that fails, or is silent for 1.5 s while another answers. One that is only slow gets `Config.Timeout`, which is 10 s by default. For gRPC, give the result of `grpctransport.Dial` as `Config.Transports`.

After a proxy's 413 the client halves its requests. A write that is too large even alone stays `unknown`, with the reason `proxy_limit`.

Each log has a random ID, which `weir status` shows and signatures cover. Every request names it, so an address that passes to another cluster counts as unreachable. If all do, reads fail with `client.ErrWrongLog`. So do writes, unless the client has once reached its own log.
