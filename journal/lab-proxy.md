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
