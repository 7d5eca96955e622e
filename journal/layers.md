# Layers, and a smaller node

## The problem

Release 0.1.0 kept all its packages side by side in `internal/`, so the tree did not show what may use what. One type, the node, had 113 methods in 2,606 lines, and the leader's decisions could be tested only through a whole node.

## What was chosen

No other layout was built.

- **Folders are layers,** and `internal/imports_test.go` fails on an import that points up. It also keeps the protocol from importing files, sockets or real randomness, which the simulation could not replay.
- **Duties with state of their own left the node:** `leader`, `upkeep` and `transfer`. Each of the leader's decisions reads a plain value, so its tests need no cluster.
- **A move has its own commit, and must leave the simulation's traces unchanged** on 1,000 seeds. That shows that it changed no behaviour, which passing tests do not.

## What it gained

At `671b26e` the node had 103 methods in 2,304 lines, with the release's new features included. The aim had been half. What remains is start-up, identity and the status, which all read the same phase, log and peers.

## The second pass, for release 0.3.0

The aims were a smaller node, each thing written once, and 2,000 fewer lines of source.

- **Three more duties left the node:** `retention`, the choice of what to fetch (`transfer.Planner`), and the time of day. Their moves left the traces of 60 seeds unchanged. Each move adds a few lines, since what a method read from the node has to be handed over.
- **A layer `base` holds what several layers had each written:** sleeping under a context, replacing a small file, scanning protobuf, and the fixed hints of requests that are refused whole. The hints of writes depend on the load, and stay in `flow`.
- **Words have one meaning.** A *chain* is an ordered request's writes, and a *level* is a log's format. The ID index has a *tiling*, *heights*, *size classes* and *staged* runs.

At `1c629b6` the node had 87 methods in 1,978 lines, against 106 in 2,381 at `62ed64f`, where this work began.

The 2,000 lines were missed by far. The commits that shortened the source took out about 320 lines of Go, and the moves and new helpers put back about 160. The release as a whole grew from 72,080 lines to 80,990, without tests and generated code. The guess was that a tree which had grown by a third held much dead and doubled code. `deadcode` found no unreachable function outside tests, a search by types found no option that nothing sets, and the longest repeats were of a dozen lines. What is large serves a documented behaviour or a measured figure. These were weighed, and kept:

| Candidate | Lines, about | Why it stays |
| --- | ---: | --- |
| The lab's own proxy, and the generator's trunks to it | 1,200 | `proxy: builtin` is a scenario's default. [The lab's entry](lab.md) says why a pool of connections will not do. |
| `test/timings` | 700 | It makes the manual's table of every operation's time. |
| The bench's own decoders of tails | 120 | A general decoder makes its readers slower than the cluster that they check. |
| Writing at level 1, and sending no later entry to a validator of 0.1.0 | 70 | A folder or backup of 0.1.0 still starts at level 1, and stays there while a member is away. The filter keeps a mistaken rollback from spoiling a folder. |
| The ID index's derived runs of 0.1.0 | 30 | An upgraded log may hold them for its whole retention, and would have to read all those records back before it started. |
| Sealing a gap in spare time | 30 | Every restart can leave a gap. Without this, the trim that reaches it reads it back, perhaps in a rush. |
| The notes of `weir write` runs that 0.1.0 left unfinished | 15 | Without the check, running the same input again would write it twice. |

## Finer rules

The manual leaves these out. They held at release 0.7.0.

| To change | Start in |
| --- | --- |
| Which writes are valid | `ingress/identify.go`, or `sequencer/judge.go` if the rule must follow the log's order |
| A reason for a refusal | `api/write.go`, `api/openapi.yaml` and `flow/hints.go` |
| How records are stored | `storage/record`, with a new level and a sample in `test/formats` |
| A command | `api/admin.go`, `protocol/state` and `cmd/weir`, with a new level |
| A route or method | `frontend/httpapi/server.go`, or `api/weirpb/weir.proto` and `go generate` |
| A message between validators | `network/wire/peer.proto` and `node/messages.go` |
