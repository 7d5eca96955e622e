# The shipped proxies stall on TLS handshakes as a rush begins (open)

Found by [the check of a release](../release-check.md#handshakes-at-the-proxies) on separate machines, and then shown on one.

## How it showed

A proxy on one core spoke TLS to three validators, and the load jumped from 500 to 6,500 writes a second. Behind nginx the slowest answers took 3.5 to 7 s. Behind HAProxy they took 2 to 4 s for several seconds, and 3,000 to 4,000 writes got no answer. With no TLS the slowest took about 1.1 s.

## Causes

Both files bound their pools and ask for TLS 1.2, so that sessions are resumed cheaply. There were three reasons why that did not work.

1. **nginx seldom resumed.** A profile showed it doing the arithmetic of full handshakes. Go sends a new ticket with each resumed session. As we read it, OpenSSL then marks the old session as spent, and nginx is told only of sessions from full handshakes.
2. **nginx's shared zone** holds sessions encoded, so each connection decoded one, with its certificate. That is slow in OpenSSL 3.0.
3. **HAProxy gave up on its own health checks.** A check's handshake waited behind the pool's 1,536, and failed after 250 ms. HAProxy then closed the pool, opened that of the fallback, and began again. It made 15,700 connections where 5,600 do.

## Fix

A validator answers a resumed TLS 1.2 session with an empty ticket, which RFC 5077 allows. The nginx file has no zone. HAProxy bears with late checks for two seconds.

| Change | Slowest answer in the first seconds |
| --- | --- |
| nginx, as it was | 3.7, 3.2, 2.4, 0.9 s |
| No zone only | 4.2, 3.3, 1.8, 1.5 s |
| The empty ticket only | 1.6 to 2.3 s, then 0.8 to 1.9 s |
| Both | 1.1 to 1.4 s, then 0.5 to 0.7 s |
| HAProxy, as it was | 2.2, 2.1, 1.2, 1.9, 1.9 s |
| With patient checks | 1.1 to 1.4 s, then 1.0 to 1.3 s, then 0.5 s or less |

The machine was shared, so the proxy had a raised priority for this table. The rush was not run again on separate machines.

With no zone, each of nginx's workers must find a paused validator by itself. So reads now move on after 6 s, and not only once a write has shown the way. Commands [must not](nginx-times-out-commands-on-slow-disks.md).

## What is left

The script of this name stays, since it gives the proxy no priority and still fails on a busy machine. At a load average near 25 on 32 cores, nginx took 1.2 to 1.3 s and HAProxy 2.1 s. Between 34 and 74, nginx took 2 to 6 s and HAProxy 6 to 8 s, where HAProxy with no TLS took 1.1 to 1.3 s. On an idle machine, in three runs each, nginx took 1.2 to 1.7 s and HAProxy 1.6 to 1.8 s, against the script's limit of 1.5 s.

HAProxy decodes a session for each connection, which is about a second of one core for its pool. Fewer connections would need HTTP/2 on the client port.

## Test

`TestAProxyCanResumeOneSessionAgainAndAgain`, `TestHAProxyBearsWithChecksThatAreLateForASecond`, and one more route in `TestNginxMovesOnFromAPausedUpstreamWithNoSmallWriteToLearnFrom`. Each fails without its fix.

## What else was tried

- `multi_accept` made nginx worse, with or without the zone.
- Pools of 256 make the script pass on a busy machine, at 1.0 s for nginx and 1.3 s for HAProxy, where the shipped files took 2.4 and 2.2 s. But nginx then left 1,559 writes of the first second with no verdict. HAProxy held the excess in its own queue, so that no gateway got a refusal, and answers stayed above a second. Pools of 128 were worse in both ways.
- Quick checks that end no requests still opened the fallback's pool, and took 3.2 s.
- Patient checks that end no requests left the writes at a paused validator waiting for 6 s, against 2.6 s.

Offering fewer ciphers saves too little to matter. This is a proxy's CPU time for a request on a new connection to a validator, in two runs of 600 on a crowded machine. On a kept connection it was 70 to 101 µs.

| Resumed handshake | nginx | HAProxy |
| --- | --- | --- |
| As shipped | 389, 306 µs | 634, 636 µs |
| With two ciphers | 312, 295 µs | 572, 542 µs |
| And two curves and signature schemes | 288, 287 µs | |

So HAProxy's pool of 1,536 would still take 0.7 s of the core that the jump has just filled.

## Cost

HAProxy leaves a paused validator after up to 3 s, where it took under one. Up to 512 writes wait for that. nginx's pool is for each worker, so it may open more connections. A command can meet a paused validator at a worker that has yet to learn of it. A client that resumes a TLS 1.2 session shows the same ticket each time.
