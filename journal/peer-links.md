# Links between validators

## Problem

Sessions and credit assume that a link loses nothing and keeps order until it is reported down. A leader sends every byte eight times, and heartbeats must not wait behind that data. A restarted validator must be back in tens of milliseconds.

## Options

| Option | For | Against |
| --- | --- | --- |
| gRPC streams | little code | A channel reconnects by itself, so "this link" has to be rebuilt on top. Two lanes need two channels anyway, as HTTP/2 streams share one TCP queue. Not measured. |
| One connection, two priorities | one handshake | A heartbeat still waits behind the megabytes already in the socket buffers. Not measured. |
| Two TLS connections that fail together | each lane has its own TCP queue; up and down are exact | a handshake of our own |

We took the last.

## Who dials

Letting only the lower name dial is simplest, but a stale validator does not know a new member's address, and a restarted one would wait for its peer's next retry. So both dial.

"The newest link wins" then makes crossed dials flap: up, down, up, and each down kills a session. Now only a validator with no link makes an offer, so any offer may replace a link, and the lower name refuses an offer that crossed its own. A serial number on each offer and acceptance catches the crossed offer that arrives late. `TestCrossedDialsMakeOneLinkAndKeepIt` fails on any extra event.

## Muting

The lab's partition discards messages at the sender. If the link carried on afterwards, the receiver would see a gap, which TCP never shows. So a link that discarded anything closes when the fault ends.

## Figures

`go test ./internal/network/transport -run '^$' -bench FanOut`: one sender and eight receivers in one process, on loopback, on a shared 32-core AMD EPYC virtual machine. One run.

| Message | Sent in all |
| --- | --- |
| 256 KiB | 3.25 GB a second |
| 64 bytes | 1.4 million a second |

`crypto/tls` writes each 16 KiB record by itself, so a 256 KiB buffer lies under it. We did not measure without the buffer.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Each validator sends each peer a **pulse** every 50 ms, or 150 ms between followers. It states the sender's phase, term, range of the log, health and time, and needs no leader.

- A follower gives up a silent leader after 120 ms, four round trips, and twice the longest recent silence. It waits at most 400 ms and four round trips, and not at all if the link closes.
