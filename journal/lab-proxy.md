# The lab's proxy

## Problem

The main job sends up to 90,000 requests a second through four shared proxies. The lab needs one that works where only Go is installed, and that costs no more than nginx, or the lab measures itself.

## Measuring

`go test -tags extras ./internal/lab/proxy -run '^$' -bench Cost -benchtime 50000x` offers 25,000 requests a second, each held 50 ms at the upstream, over 2,500 client connections. The figures are single runs on a 32-core AMD EPYC virtual machine under other load, so only large differences count. A star marks a proxy that fell behind the rate.

| CPU for a request, µs | 1 thread | 2 threads | 3 threads |
| --- | --- | --- | --- |
| nginx 1.22 | 45* | 59 | 65 |
| HAProxy 2.6, default pool limits | 162* | 128* | 119* |
| HAProxy 2.6, as shipped | | | 73 |
| A goroutine for each connection | 53* | 69 | 84 |
| The same, with raw system calls | 53* | 68 | 78 |
| **Loops that poll on a 150 µs tick** | 47* | 55 | 63 |

We expected about 21 µs, which nginx reaches with 64 busy connections. With thousands, three quarters of the time is in the kernel, spread thinly over the whole TCP path, and one thread of any proxy stops near 20,000 requests a second. So the lab gives each proxy up to three.

## What failed

- **A goroutine for each connection** was simple and within a fifth of nginx when saturated. With more threads it woke one for nearly every message. Its dials had no bound either, and the full-size flood collapsed behind it while the same flood held with no proxy.
- **Raw system calls**, to skip the scheduler's bookkeeping, gained 0 to 7% for the price of `unsafe`. Dropped.
- **Several single-threaded processes** would not have helped: at a third of the rate, one thread paid 99 µs a request, and nginx 70.
- **A 500 ms dial timeout** made a saturated proxy take healthy upstreams for dead, and answer 502.

## Choice

Loops that share nothing and poll on a tick, with two dials at a time to an upstream, and with the pools and the descriptor table ready before the load. A request waits for its own upstream's next connection, and does not borrow another's: the upstream with idle connections is the one that is refusing.

## Found on the way

HAProxy stops pooling once a fifth of its descriptors are in use, clients' included. `deploy/haproxy.cfg` raises that limit.

With `max_fails=0`, nginx logs a line for each request that tries a dead validator. `deploy/nginx.conf` logs only at `crit`.

The built-in proxy used to close its connection to a validator whenever a client left. Once its queue was as old as the clients' timeout, each new connection went to a request that was about to be given up, and so [the queue never shortened](short-of-cores.md#queues-as-old-as-the-timeout). While requests wait, it now keeps up to 512 such connections for each upstream and loop, and throws their answers away.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Each waiting write holds one of 512 connections to a validator. When all are in use, HAProxy refuses with a 429 and a hint, and nginx answers 502. A jump in load costs a TLS handshake for each, so give the proxy its own cores.

| Proxy | Leaves a validator | Change that if |
| --- | --- | --- |
| HAProxy | Within 3 s of its failing `/readyz`. Writes that wait there end as `unknown`. | A validator is over 150 ms away. Raise `inter`, and never lower it. |
| nginx | For 5 s, after a 503 or 500 ms of silence. It resends the write elsewhere, which needs the module `auth_request`. | Commits can take over 250 ms. Raise that `proxy_read_timeout` to twice their time. |

| Rule | Otherwise |
| --- | --- |
| Resend a request only with `Weir-Proxy: resent`, and pass that header on. It turns all but a commit or a `conflict` into `unknown`. | A refusal hides a first attempt that may commit. |
| Never call a request unprocessed once it has been passed on, as HAProxy does over HTTP/2. | The client's library resends it, with the same effect. |
| Try another validator after a refused connection, but never after a 429. | Writes wait, or retries multiply an overload. |
| Leave out a validator that fails `/readyz`. If you go by 503s, send `Weir-Proxy: reroutes`, which makes the whole cluster's refusals 429s. | Gateways pause for one validator's fault. |
| Pass requests on even if no validator is ready. | Writes are `unknown`, and reads fail. |
| Balance by round robin. | A validator that refuses at once draws all the traffic. |
| Keep a large, bounded pool, and close idle connections within 3 minutes. | Handshakes swamp the proxy, or writes meet a closing connection. |
| Keep `/v1/tail` unbuffered, and out of that pool. | Readers fall behind, or shut writes out. |
| Pass only `/v1/`, `/ui/`, `/healthz` and `/readyz`. | Anyone can read `/metrics`. |

| Who | Looks a name up | Of several addresses, uses |
| --- | --- | --- |
| A validator | Whenever it dials a peer | Each in turn |
| Clients and edges | After a failure, and every 30 s | The nearest that works |
| HAProxy | Every second, with no search domains | One |
| nginx | At its start, or every second if `deploy/nginx-by-name` runs it | All |
