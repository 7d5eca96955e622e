# The release check of 0.7.0

A model that had not written the code made these checks, on a 32-core machine that other work kept at a load of 45 to 220. So the times are long, and none is a benchmark.

## The upgrade from 0.6.0

The steps came from the changelog and [the runbook](../docs/runbook.md#an-upgrade), and used only the command line and the outbox's HTTP.

Each cluster began on `744a7fa4`, with TLS, Ed25519 and three regions. It had an encrypted archive and a retention of 20 s, so it trimmed throughout. Three gateways ran jobs of `weir write`. A fourth had two outboxes, one of them on gRPC, and a fifth had one behind an edge. Callers kept about 20,000 transfers waiting in each. A consumer of two shards and a plain tail read along.

1. The old program made a backup, and the new one verified a copy.
2. The outboxes were upgraded with their backlogs, and then the validators, one at a time.
3. The level was left to rise by itself. Then the edge and one worker were upgraded. The other worker and the tail stayed on 0.6.0 to the end.
4. All gateways were allowed bundles, and every tenth new transfer got three legs. The fifth gateway got a deadline of 2 s, with its backlog still waiting. The fourth began to tail its own records from position 1.
5. One validator was restarted again, and then the load ended.

The status said that the cluster was over capacity after every restart.

| Validators, and what limited them | Records | In bundles | Expired | Level 6 came, after the last start | The outboxes emptied in |
| --- | --- | --- | --- | --- | --- |
| Five, by modelled disks of 1 MiB/s | 708,524 | 211,238 | 60,078 | About 62 s | 7 s |
| Three, on a real disk and not a lab, by a bound of 300 writes | 617,857 | 113,297 | 92,497 | About 62 s | 8 s |
| Five again, with the mends below | 630,205 | 224,088 | 77,755 | About 62 s | 7 s |

**Nothing was lost, skipped or doubled in any run.** The whole log was read back through the archive, and these held:

- It had no gap, no ID or payload twice, and nothing that had not been sent.
- Every job's line and every transfer without a deadline was there, in its sender's order. Every run of `weir write` exited with 0.
- Legs were at consecutive positions, or all absent.
- The outbox with the deadline counted as expired exactly as many transfers as the log lacked. Every twentieth transfer of each outbox was looked up there, and had the log's state and position.
- The two workers together, and the old tail, printed each record once and in order. The gateway's own tail printed exactly its records.
- Repeats of jobs, and of transfers at the other outbox, got their first positions and wrote nothing.
- `weir verify` passed for the archive, and a drill restored it. `weir verify --cluster` had nothing left to compare in the first two runs. The third stopped trimming near its end, and 220,061 records were the same on all five.

No validator was killed and none was moved back. `test/known/fixed/rolling-upgrade-under-overload.py` has options for both. Kafka's clients, S3 and systemd were not tried. No fault was planted to test the comparisons.

## The new features, from the manual alone

Bundles, legs, deadlines and own reads were tried by the command line, the outbox, both clients, and a new program in Python that signed its own bundles, passes and check-ins. Inputs ran from one record to 300,000, and from no legs to 70,000, with about a hundred wrong or badly typed ones. The manual's byte layouts worked at the first try.

| Found | Now |
| --- | --- |
| In JavaScript, `gateway.follow(cursor)` [read from the start](bugs/bare-cursor-reads-from-the-start.md). | It throws. |
| Legs, payloads or IDs of the wrong type gave Node's own errors. | The error names the argument. |
| A validator of 0.6.0 answered `weir gateway bundles` with an unknown field in some JSON. | The error asks for the upgrade. |
| The outbox explained bad base64 by Go's types. | It names the place and the form. |
| `weir write` said that a gateway has a deadline, after that was turned off. | It says that only a new ID can pay. |
| The manual did not say that a gateway can verify its own records with no token. | It does. |

## Samples

These formats were new and had no sample in `test/formats`: columns by bundle, the sealed digests of legs, floors and spellings in entries and in a checkpoint, thin writers, files of gateways, an outbox's rows of legs and of expired, found and claimed transfers, version 2 of `reports`, and the epochs that `weir write` keeps. Each now has one. A lossless epoch and a salvage's lost IDs are still sampled only as single fields, in `fields.txt`.

## A fresh clone

Each command had empty caches of builds and modules, and two cores that others were using too. Both passed, twice.

| Command | On `6c9ff3e7` | On `f96a312e` |
| --- | --- | --- |
| `go run ./cmd/weir bench` | 183 s | 212 s |
| The tests | 1,109 s | 917 s |

But `internal/lab/sim` took 595 and 515 s of the 600 that Go allows a package by default. It needs about 410 s of CPU time, spread over many tests, so the README's command now gives `-timeout 30m`.

`scripts/test-install` passed. It runs the program from a release archive and from `go install`, builds the client in another module, and finds no dead link in the archive.
