# Journal

Each entry argues one decision as it stood then, with the options, their figures and what failed. Within a topic, a later entry can replace an earlier one. [The manual](../README.md#manual) describes today's product, and [`bugs/`](bugs) has a report of each bug.

## Flow control

- [Credit from commits](credit-from-commits.md)
- [The flow controller](flow-controller.md)
- [The flow laws of release 0.1.0](flow-laws.md)
- [Refusal by rank](refusal-by-rank.md)
- [How the Go client paces and batches](client-pacing.md)
- [Short of cores](short-of-cores.md)
- [Where a capped disk's other 30% went](capped-disks.md)
- [Counting what waits at the gateways](waiting-at-gateways.md)
- [Reports of what waits carry their own time](reports-carry-their-time.md)
- [The status says which outboxes it speaks for](what-the-status-knows.md)
- [Clients stay near, and leave a silent validator together](clients-stay-near.md)
- [Credit follows the slowest stage](the-slowest-stage.md)
- [The queue of fast disks, and floods of the cores](queues-of-fast-disks.md)
- [Under the cap](under-the-cap.md)
- [Room for light and urgent gateways](room-for-light-gateways.md)

## The write path

- [The hot path](hot-path.md)
- [The write path in stages](the-write-path-in-stages.md)
- [Dense gateways](dense-gateways.md)
- [The pauses of BBR](pauses-of-bbr.md)
- [The peak on separate machines](peak-on-separate-machines.md)
- [The front door](front-door.md)
- [Single writes in rounds](single-writes-in-rounds.md)
- [Edges](edge.md)
- [Eight signatures at a time](eight-signatures-at-a-time.md)
- [Tables for busy keys](tables-for-busy-keys.md)
- [Order for one gateway, at speed](ordered-requests.md)
- [Refusals first](refusals-first.md)
- [Ordered senders at the peak](ordered-senders.md)
- [Packed batches](packed-batches.md)
- [Splitting payloads by field](split-payloads.md)
- [No gap between syncs](no-gap-between-syncs.md)
- [Write-out](write-out.md)
- [Wake-ups](wake-ups.md)
- [Spreading the bytes](spreading-the-bytes.md)
- [A tree of regions](a-tree-of-regions.md)
- [Majority placement](placement.md)
- [Levers that were weighed and declined](declined-levers.md)

## IDs

- [The ID index](id-index.md)
- [The ID index at a million a second](the-index-at-a-million.md)
- [Questions in a rush](questions-in-a-rush.md)
- [Late retries](late-retries.md)
- [A horizon for IDs](a-horizon-for-ids.md)
- [Sealing from memory](sealing-from-memory.md)
- [Voids and derived IDs, as the log sees them](voids-and-derived-ids-in-the-log.md)
- [Backlogs that fall between old IDs](backlogs-between-old-ids.md)
- [Two lookups by key](lookups-by-key.md)

## Consensus and disks

- [A node as a state machine, and no Raft snapshots](a-node-as-a-state-machine.md)
- [Layers, and a smaller node](layers.md)
- [A validator's surroundings](a-validators-surroundings.md)
- [Links between validators](peer-links.md)
- [The log store](log-store.md)
- [No disk is believed without proof](proved-disks.md)
- [A log never gives up an epoch](vouched-epochs.md)
- [Backups and forced recovery](recovery.md)
- [Coming back](coming-back.md)
- [One slow validator](one-slow-validator.md)
- [A leader on a thin link](a-leader-on-a-thin-link.md)
- [One ranking of leaders](one-ranking-of-leaders.md)
- [A region comes back](a-region-comes-back.md)
- [Upkeep in spare time](upkeep-in-spare-time.md)

## Reading and time

- [Reads by time and by gateway](reads-by-time-and-gateway.md)
- [Tails at the peak](tails-at-the-peak.md)
- [When every clock is wrong](wrong-dates.md)
- [A filter by time is a plain test](filters-are-plain-tests.md)
- [Age by a majority's clocks](age-by-a-majority.md)
- [An epoch is an identity, and a position needs one](epochs-as-identities.md)
- [What a client may believe](strangers-and-recoveries.md)
- [Named consumers, and a Kafka port](consumers.md)
- [What the code assumes of S3 and of Kafka](assumptions-of-s3-and-kafka.md)
- [Reading over HTTP](reading-over-http.md)
- [Timing every interface](timing-every-interface.md)

## Outboxes and clients

- [The outbox](outbox.md)
- [The outbox's store](outbox-store.md)
- [A transfer's ID follows from its name](ids-from-names.md)
- [Running `weir write` again](rerunning-a-write.md)
- [`weir write` names its jobs](write-jobs.md)
- [The TypeScript client, and keeping it equal to the Go one](typescript-client.md)
- [Only a validator's word settles anything](only-a-validators-word.md)
- [Thin lines](thin-lines.md)

## Operations

- [Backups that are relied on, and restores that are safe](backups-and-restores.md)
- [The cluster archives itself](archive.md)
- [Reading history through the same API](reading-history.md)
- [One format for backups](one-format-for-backups.md)
- [A shorter manual](a-shorter-manual.md)
- [A restore revives no rights](restores-revive-no-rights.md)
- [A validator with stale tokens gives everybody a short status](stale-tokens-get-a-short-status.md)
- [Secrets, certificates and alerts](secrets-and-alerts.md)
- [Safeguards by default](safeguards-by-default.md)
- [Late commands](late-commands.md)
- [The upgrades from 0.1.0 and 0.4.0](upgrade.md)
- [When level 4 begins](raising-level-four.md)

## Tests and measurements

- [An independent test of the archive](archive-independent-test.md)
- [What Weir relies on](assumptions.md)
- [The baseline](baseline.md)
- [Giving the peers a fair run](comparison.md)
- [What the fixes of 0.4.0 cost at month-end](cost-of-the-fixes.md)
- [Fault tests on real processes](fault-tests.md)
- [Figures of release 0.2.0](figures-of-0.2.0.md)
- [Figures of release 0.3.0](figures-of-0.3.0.md)
- [Figures of 0.5.0](figures-of-0.5.0.md)
- [An independent test of IDs, voids and jobs](independent-test-of-ids-and-voids.md)
- [An independent test of the new write path and its readers](independent-test-of-the-new-write-path.md)
- [An independent test of proved disks](independent-test-of-proved-disks.md)
- [An independent test of what readers are told](independent-test-of-reads.md)
- [Kubernetes manifests](kubernetes.md)
- [The lab's load generator and checker](lab.md)
- [The lab's proxy](lab-proxy.md)
- [What level 4 costs at month-end](month-end-after-level-4.md)
- [Tests that failed now and then](occasional-failures.md)
- [The known issues, tried again](known-issues-tried-again.md)
- [An independent test of the outbox](outboxes-tested-independently.md)
- [The weakened tests of 0.5.0, judged](weakened-tests-judged.md)
- [What the fixes of 0.6.0 cost](cost-of-the-fixes-of-0.6.0.md)
- [Leads that have no script yet](leads-of-0.6.0.md)
- [The tests that changed in 0.6.0](changed-tests-of-0.6.0.md)
- [The promises, checked during the fixes of 0.6.0](promises-of-0.6.0.md)
- [Where the manual of 0.6.0 says less than that of 0.5.0](where-the-manual-is-narrower.md)
- [The promises of the core, checked again](promises-of-the-core-0.6.0.md)
- [The promises, checked on the last code of 0.6.0](promises-at-the-end-of-0.6.0.md)
- [Old and new outboxes take turns](old-and-new-outboxes.md)
- [The peak's baseline: release 0.4.0](peak-baseline.md)
- [The promises, checked against what clients saw](promises-checked-against-what-clients-saw.md)
- [The promises of 0.5.0, checked against what clients saw](promises-of-0.5.0.md)
- [Reading the manual's caveats](reading-the-caveats.md)
- [The release check](release-check.md)
- [The simulation](simulation.md)
- [A bench for millions of writes a second](staging-the-peak.md)
- [Three tiers of test](test-tiers.md)
- [CI held almost no promise about time](timed-promises-bind-again.md)
- [What the restore seeds found](what-restore-seeds-found.md)
