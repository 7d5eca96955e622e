# Journal

[The manual](../README.md#manual) describes today's product, and the journal says how it came to be so. Each entry is true of the day on which it was written.

- [Standing decisions](#standing-decisions) argue what the code does now, with the options, their figures and what failed. If a later entry has replaced a part of one, it says so.
- [Replaced decisions](#replaced-decisions) describe mechanisms that are gone, or mostly gone.
- [Past checks](#past-checks) are tests and measurements of earlier code.
- [The index of bugs](bugs/README.md) lists a report of each bug.

The separate commits of release 0.7.0 were lost, and its work came back as a few large ones on top of `744a7fa4`. So the hashes and branches that entries name from between `744a7fa4` and those commits are not in this history, and those builds cannot be made again. That includes the designs that were committed and then removed, of which only the entries remain.

## Standing decisions

### Flow control

- [Credit from commits](credit-from-commits.md)
- [Measuring at the source](measuring-at-the-source.md)
- [One law for the wait outside the disks](one-law-for-the-wait.md)
- [Stalls under capacity](stalls-under-capacity.md)
- [Where the time goes](where-the-time-goes.md)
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

### The write path

- [The hot path](hot-path.md)
- [The write path in stages](the-write-path-in-stages.md)
- [The ingress by the batch](the-ingress-by-the-batch.md)
- [What each record costs a validator](what-each-record-costs-a-validator.md)
- [Dense gateways](dense-gateways.md)
- [The pauses of BBR](pauses-of-bbr.md)
- [The front door](front-door.md)
- [Single writes in rounds](single-writes-in-rounds.md)
- [What a single write costs, and floods of connections](what-a-single-write-costs.md)
- [Floods of connections](floods-of-connections.md)
- [Edges](edge.md)
- [Eight signatures at a time](eight-signatures-at-a-time.md)
- [A table for every key](a-table-for-every-key.md)
- [Order for one gateway, at speed](ordered-requests.md)
- [Refusals first](refusals-first.md)
- [Ordered senders at the peak](ordered-senders.md)
- [Packed batches](packed-batches.md)
- [Splitting payloads by field](split-payloads.md)
- [Packing at the peak](packing-at-the-peak.md)
- [One signature for many records](bundles.md)
- [A signature on the order](signed-order.md)
- [Deadlines rest on floors in the log](deadlines.md)
- [No gap between syncs](no-gap-between-syncs.md)
- [Write-out](write-out.md)
- [Wake-ups](wake-ups.md)
- [Bodies from their origins](bodies-from-their-origins.md)
- [Catching up over thin lines](catching-up-over-thin-lines.md)
- [Majority placement](placement.md)
- [Levers that were weighed and declined](declined-levers.md)
- [Past one sequencer](past-one-sequencer.md)

### IDs

- [The ID index](id-index.md)
- [The ID index at a million a second](the-index-at-a-million.md)
- [Questions in a rush](questions-in-a-rush.md)
- [Late retries](late-retries.md)
- [A horizon for IDs](a-horizon-for-ids.md)
- [Sealing from memory](sealing-from-memory.md)
- [IDs stay in the log through a rush](ids-stay-in-the-log.md)
- [Dense IDs, and why sealing still costs more than a tenth](dense-ids.md)
- [Voids and derived IDs, as the log sees them](voids-and-derived-ids-in-the-log.md)
- [Backlogs that fall between old IDs](backlogs-between-old-ids.md)
- [Writers by the quarter](writers-by-the-quarter.md)
- [Two lookups by key](lookups-by-key.md)
- [The horizon guesses nothing](the-horizon-guesses-nothing.md)

### Consensus and disks

- [A node as a state machine, and no Raft snapshots](a-node-as-a-state-machine.md)
- [Layers, and a smaller node](layers.md)
- [A validator's surroundings](a-validators-surroundings.md)
- [Links between validators](peer-links.md)
- [The log store](log-store.md)
- [No disk is believed without proof](proved-disks.md)
- [One place decides which disks count](which-disks-count.md)
- [A sole voter's marker is a lease](a-lease-for-sole-voters.md)
- [A growth begins an epoch](snapshots-from-before-a-growth.md)
- [A removal needs witnesses](a-removal-needs-witnesses.md)
- [A log never gives up an epoch](vouched-epochs.md)
- [Coming back](coming-back.md)
- [One slow validator](one-slow-validator.md)
- [Leaving a starved host](leaving-a-starved-host.md)
- [A leader on a thin link](a-leader-on-a-thin-link.md)
- [One ranking of leaders](one-ranking-of-leaders.md)
- [A leader is judged by what its writes lose](what-writes-lose.md)
- [A handover that turns no write away](holding-through-a-handover.md)
- [Slack for a voter that can be spared](slack-for-one-voter.md)
- [What a recovery must copy first](what-a-recovery-must-copy.md)
- [A bare majority at the peak](a-bare-majority-at-the-peak.md)
- [What a power cut leaves cold](what-a-power-cut-leaves-cold.md)
- [A region comes back](a-region-comes-back.md)
- [Upkeep in spare time](upkeep-in-spare-time.md)
- [What no fix can prevent](what-no-fix-can-prevent.md)
- [The last four losses, tried again](the-last-four-losses.md)
- [Three wrong answers that are still open](three-answers-left-open.md)

### Reading and time

- [Reads by time and by gateway](reads-by-time-and-gateway.md)
- [Tails at the peak](tails-at-the-peak.md)
- [Readers at two million a second](readers-at-two-million.md)
- [When every clock is wrong](wrong-dates.md)
- [A filter by time is a plain test](filters-are-plain-tests.md)
- [Age by a majority's clocks](age-by-a-majority.md)
- [Epochs in order](epochs-in-order.md)
- [What a client may believe](strangers-and-recoveries.md)
- [Named consumers, and a Kafka port](consumers.md)
- [What the code assumes of S3 and of Kafka](assumptions-of-s3-and-kafka.md)
- [What a Kafka offset belongs to](what-a-kafka-offset-belongs-to.md)
- [Reading over HTTP](reading-over-http.md)
- [A gateway's own records](own-records.md)
- [The size of a worker's page](pages-of-workers.md)
- [Tags in cursors](tags-in-cursors.md)
- [A worker names its epoch](workers-and-epochs.md)

### Outboxes and clients

- [The outbox](outbox.md)
- [The outbox's store](outbox-store.md)
- [After a restore, every payment passes unpaid transfers](payments-pass-unpaid-transfers.md)
- [A claimed payment waits for earlier ones](claimed-payments-wait.md)
- [Senders bundle by themselves, and a transfer may have legs](senders-bundle.md)
- [The outbox's one loop](outbox-loop.md)
- [A transfer's ID follows from its name](ids-from-names.md)
- [`weir write` names its jobs](write-jobs.md)
- [The TypeScript client, and keeping it equal to the Go one](typescript-client.md)
- [Only a validator's word settles anything](only-a-validators-word.md)
- [Thin lines](thin-lines.md)
- [A payment is one table of transitions](a-payment-as-one-table.md)
- [An outbox sends only on an upgraded log](outboxes-send-only-on-an-upgraded-log.md)
- [Validators state the outboxes' turns after a restore](turns-after-a-restore.md)
- [One spelling for a gateway](one-spelling-for-a-gateway.md)

### Operations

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
- [A confirmed state is a type](confirmed-is-a-type.md)
- [The upgrades from 0.1.0 and 0.4.0](upgrade.md)
- [Serving beside one release](serving-beside-one-release.md)
- [Kubernetes manifests](kubernetes.md)

### Tests and tools

- [The whole product in simulation](the-whole-product-in-simulation.md)
- [What Weir relies on](assumptions.md)
- [Fault tests on real processes](fault-tests.md)
- [The lab's load generator and checker](lab.md)
- [The lab's proxy](lab-proxy.md)
- [The simulation](simulation.md)
- [A bench for millions of writes a second](staging-the-peak.md)
- [Three tiers of test](test-tiers.md)
- [One queue for every job of CI](one-queue-for-ci.md)
- [Heavy jobs of CI get cores of their own](cores-of-their-own.md)
- [The full runs of CI for 0.7.0](full-runs.md)
- [The margins of CI's Go jobs](margins-of-the-go-jobs.md)
- [Holding the cost of a write to the last release's](cost-of-a-write.md)
- [CI held almost no promise about time](timed-promises-bind-again.md)

## Replaced decisions

| Entry | Replaced by |
| --- | --- |
| [The flow laws of release 0.1.0](flow-laws.md) | [The flow controller](flow-controller.md) |
| [The flow controller](flow-controller.md), in part | [Measuring at the source](measuring-at-the-source.md), and [Refusal by rank](refusal-by-rank.md) |
| [Spreading the bytes](spreading-the-bytes.md) | [Bodies from their origins](bodies-from-their-origins.md) |
| [A tree of regions](a-tree-of-regions.md), in part | [Bodies from their origins](bodies-from-their-origins.md) |
| [Tables for busy keys](tables-for-busy-keys.md), in part | [A table for every key](a-table-for-every-key.md) |
| [Old and new outboxes take turns](old-and-new-outboxes.md) | [An outbox sends only on an upgraded log](outboxes-send-only-on-an-upgraded-log.md) |
| [When level 4 begins](raising-level-four.md) | [Serving beside one release](serving-beside-one-release.md) |
| [Running `weir write` again](rerunning-a-write.md) | [`weir write` names its jobs](write-jobs.md) |
| [An epoch is an identity, and a position needs one](epochs-as-identities.md), in part | [Epochs in order](epochs-in-order.md) |
| [Backups and forced recovery](recovery.md), in part | [Backups that are relied on, and restores that are safe](backups-and-restores.md) |

## Past checks

### Figures

- [The baseline](baseline.md)
- [Giving the peers a fair run](comparison.md)
- [The rush on Kafka, NATS, etcd and release 0.7.0](comparison-of-0.7.0.md)
- [What the fixes of 0.4.0 cost at month-end](cost-of-the-fixes.md)
- [What the fixes of 0.6.0 cost](cost-of-the-fixes-of-0.6.0.md)
- [Figures of release 0.2.0](figures-of-0.2.0.md)
- [Figures of release 0.3.0](figures-of-0.3.0.md)
- [Figures of 0.5.0](figures-of-0.5.0.md)
- [Figures of 0.7.0](figures-of-0.7.0.md)
- [What the last fixes of 0.7.0 cost](cost-of-the-last-fixes-of-0.7.0.md)
- [What level 4 costs at month-end](month-end-after-level-4.md)
- [The peak's baseline: release 0.4.0](peak-baseline.md)
- [The peak on separate machines](peak-on-separate-machines.md)
- [The peak on separate machines, while 0.7.0 was made](peak-runs-of-0.7.0.md)
- [The target, measured for release 0.7.0](the-target-at-0.7.0.md)
- [Timing every interface](timing-every-interface.md)
- [What is full at two million a second](what-is-full-at-two-million.md)

### Promises

- [An independent test of the archive](archive-independent-test.md)
- [Checks of bundles and legs](checks-of-0.7.0-bundles.md)
- [Checks of deadlines](checks-of-0.7.0-deadlines.md)
- [Checks of gateways' own reads, and of signed order](checks-of-0.7.0-own-reads.md)
- [Checks of the order of epochs and of Kafka's port](checks-of-0.7.0-epochs.md)
- [Checks of handovers, stops and spread bodies under faults](checks-of-0.7.0-faults.md)
- [Checks of handovers, hung leaders and cold copies](checks-of-0.7.0-handovers.md)
- [Checks of the horizon, salvages, spellings and dates](checks-of-0.7.0-horizon.md)
- [Checks of declared spellings, lookups after a growth, and found payments](checks-of-0.7.0-late-outbox.md)
- [Checks of the outbox](checks-of-0.7.0-outbox.md)
- [Checks of removals, spellings and the last epoch](checks-of-0.7.0-removals.md)
- [Checks of signatures, waiting connections, put-off sealing and packed picks](checks-of-0.7.0-signatures-and-storage.md)
- [Checks of spreading over narrow links](checks-of-0.7.0-spreading.md)
- [Checks of sealed IDs, the advice to leave, and the law for the wait](checks-of-0.7.0-write-path.md)
- [Checks of the writers in the index of times, and of stalls](checks-of-0.7.0-trims-and-stalls.md)
- [Checks of upgrades, and of the record of runs under faults](checks-of-0.7.0-upgrades.md)
- [Checks of old disks, a sole voter's lease and growth](checks-of-0.7.0-vote.md)
- [Checks of workers and cursors](checks-of-0.7.0-workers.md)
- [An independent test of IDs, voids and jobs](independent-test-of-ids-and-voids.md)
- [An independent test of proved disks](independent-test-of-proved-disks.md)
- [An independent test of what readers are told](independent-test-of-reads.md)
- [An independent test of the new write path and its readers](independent-test-of-the-new-write-path.md)
- [An independent test of the outbox](outboxes-tested-independently.md)
- [The promises, checked on the last code of 0.6.0](promises-at-the-end-of-0.6.0.md)
- [The promises, checked against what clients saw](promises-checked-against-what-clients-saw.md)
- [The promises of 0.5.0, checked against what clients saw](promises-of-0.5.0.md)
- [The promises, checked during the fixes of 0.6.0](promises-of-0.6.0.md)
- [The promises of 0.7.0, checked against what clients saw](promises-of-0.7.0.md)
- [The promises, checked on the last code of 0.7.0](promises-at-the-end-of-0.7.0.md)
- [The promises of the core, checked again](promises-of-the-core-0.6.0.md)
- [The release check](release-check.md)
- [The release check of 0.7.0](release-check-of-0.7.0.md)
- [What the restore seeds found](what-restore-seeds-found.md)

### Tests and the manual

- [The tests that changed in 0.6.0](changed-tests-of-0.6.0.md)
- [The tests that changed in 0.7.0](changed-tests-of-0.7.0.md)
- [Checks of the shortened manual](checks-of-0.7.0-manual.md)
- [The known issues, tried again](known-issues-tried-again.md)
- [Leads that have no script yet](leads-of-0.6.0.md)
- [Tests that failed now and then](occasional-failures.md)
- [Repeats of the light jobs of CI](repeats-of-the-light-jobs.md)
- [Two jobs that refused a landing, and the margins of the rush scripts](joiners-and-full-disks-in-ci.md)
- [Reading the manual's caveats](reading-the-caveats.md)
- [The weakened tests of 0.5.0, judged](weakened-tests-judged.md)
- [The last mends of 0.7.0, judged](last-mends-of-0.7.0-judged.md)
- [Where the manual of 0.6.0 says less than that of 0.5.0](where-the-manual-is-narrower.md)
