# Checks of gateways' own reads, and of signed order

A model that had not written the code tried to get another gateway's records with one gateway's key, and used both features as the manual describes them.

## What it found

No answer was wrong, and nothing leaked.

- **At an edge, gateways' tails took the places of readers with tokens.** So 1,024 of them kept every consumer out. Over gRPC they also filled the edge's one connection to a validator, on which lookups and check-ins would wait. They now have a quota and a connection of their own. `TestGatewaysTailsTakeNoPlaceFromTokens` fails without either.
- **With a signed order, a payload within 96 bytes of the maximum stopped its outbox.** The outbox took it, no validator would, and all later transfers waited until it was cancelled. A refusal at the `PUT` would have been untrue of a repeat that was paid before the order was signed. So a bundle of one write may now have any payload, which removes the case.
- **A rotation by the manual's steps ended the signing of the order, with no word.** `weir gateway keygen` now copies the line from an earlier key that it can find. A key that is made elsewhere still needs it by hand. A setting in the log would cover that too, and was not built.

## Every route

`TestAGatewaysKeyGetsNothingOfAnothersAnywhere` tries a voter, a replica and an edge. It takes the routes from `openapi.yaml`, the methods from `weir.proto`, and Kafka's requests from the port's own list. An admin's token must find the other gateway's traces by the same means.

It failed for each of five planted faults: no forced filter, stored batches for a pass, a pass taken as a read token, a pass taken at Kafka's port, and others' undated records being counted.

## On real processes

Four small gateways, one with bundles, wrote among 2.4 million records of a fifth. They read and tailed over HTTP and gRPC, at validators and through an edge. Each answer was compared with the whole log, through a validator's kill, a trim with an archive, a rotation, and a restore that suspended the keys. Tails ended at a retirement, and at the restore if it had undone what they had read. The TypeScript client read, verified bundles, and followed through a kill until its key was revoked. A pass that was made by hand worked in `curl`, and its tail ended when it expired.

After a rolling upgrade from 0.6.0, passes worked, even through an edge of 0.6.0. During it they got `unauthorized` from the older validators, as the changelog says.

With a signed order, an outbox and `weir write` kept their order through a restore. So did 400 transfers, half of them with legs, through a leader's kill and a restore.

## Probes in a flood

Three validators shared half a core, and 35,000 gateways offered 25,000 writes a second. The shipped HAProxy checked the validators. The machine's load was 70 to 130, so these runs only rank the builds.

| Build | Runs | Slowest probe | Runs in which HAProxy marked a validator down | Committed a second |
| --- | --- | --- | --- | --- |
| `0f98b8de`, flooded directly | 5 | 0.1 to 0.4 s | 0 | 1,000 to 2,100 |
| [Holding connections back](floods-of-connections.md) | 5 | 1.0 to 1.3 s | 5 | 1,600 to 3,200 |
| The same, for at most 200 ms | 3 | 0.9 to 1.4 s | 1 | 2,200 to 2,800 |
| `0f98b8de`, through HAProxy | 2 | 0.2 s | 0 | 1,800 to 2,000 |
| Holding back, through HAProxy | 2 | 1.2 to 1.4 s | 0 | 1,400 to 1,800 |

So a flood that passes a proxy by can make that proxy leave a validator for a while. No probe failed, and all met the limits of the shipped Kubernetes files. The shorter hold did not shorten the slowest probes, so [the hold was taken out](floods-of-connections.md#why-no-connection-is-held).

## Tests that replaced scripts

With its fix undone, each of these failed: the test of a first backup beside an archive, that of a proxy which turns a signed order round, in both clients, and that of kafka-go on a slow archive.

The question about `--rely` comes only if the archive and the retention were both set first. In any other order one backup still holds the retention, until `WeirBackupStopped` tells of it. `weir retention` and `weir archive set` say so if they come later. A refusal there would break scripts whose timers do keep the backup current, so this stays a known issue.

We could not refute [the argument about a stopped outbox's port](bugs/impostor-answers-for-a-stopped-outbox.md). A socket can outlive its process in a queue of another socket, but not a boot. Firewall rules and limits on `bind` need root, and only remove a premise that its table lists.

## What it did not try

It did not try thousands of tails, or power cuts. It saw in the code that the Go client took the end of a pass for a failure of its validator, so that `weir tail --key` warned about every half hour. That error now has the field `pass`, and the client goes on silently at the same validator.
