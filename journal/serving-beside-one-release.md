# Serving beside one release

Release 0.6.0 could run beside 0.4.0 and 0.5.0, and about 1,300 lines of source existed only for that. They lay in elections, relays, admission and both clients. Every later fix had to be crossed with them, and 26 reports on the outbox alone mention an upgrade.

Now a validator works only beside the release before it. Stored data of every release still opens.

## The options

| Option | Result |
| --- | --- |
| Keep all. | Four open bugs had no fix while an old program ran. |
| Refuse old folders too, so that a cluster must pass through each release. | It would spare the rules of replay, but an old backup could not be restored. |
| Refuse old programs, and open old data. | Chosen. An older cluster comes through 0.6.0, or takes an outage. |

## How an old log comes forward

A validator distrusts a peer that reads less than level 5, so such a peer has no part in any majority. A new leader whose log is lower proposes level 5 at once, and makes its sequencer only when that is applied. So no new write or command meets the rules of an older level, and the ingress and the commands test for none.

This raise does not wait for absent members, since a dead one could then never be removed. Two things follow:

- An absent member has not said whether it has the archive's key. It is recorded as having one until it speaks, so a reader waits and skips nothing.
- A vouch must work below level 4, where `weir vouch --newest` used to stand in for it. Every validator in service applies an entry that names starts or begins an epoch at any level, so the flag went, with the census and the starts that peers kept for each other.

I first put the test of the level in the ingress too. That added nothing to the leader's, and would have stopped `test/rush`, which runs an ingress at level 1 for its uncompressed records.

## What was kept, and why

| Code | Reason |
| --- | --- |
| The refusal of writes from an outbox of 0.4.0 (`ingress/oldoutbox.go`) | A forgotten one would pay under IDs that no other outbox knows. |
| The refusal of `later_from` | `not_found` would tell such an outbox that it may send. |
| The refusal of a partial `set_retention` with no `Weir-Version` | The program of 0.2.0 means the opposite by it. |
| The check for an unfinished run of an old `weir write` (`bulk/oldruns.go`) | A repeat of the command would write its lines again. |
| The minute before the level rises, and `weir upgrade finish` | It is the only way back from a release that fails at once, and scripts call the command. |
| `weighs_epochs` in a beat, and `level` in a `Forward` | Release 0.6.0 reads them. |

No request holds the level back now. Level 6 refuses no request by its form.

## Tests

`TestAClusterOfAnyOlderReleaseIsUpgradedByStoppingIt` starts from the real 0.3.0, 0.4.0 and 0.5.0. It first showed that a lone new validator did not say why it ignored its peers, so its status now does. `TestAVouchStartsAClusterOf040WithAVoterGone` covers the vouch. The rolling upgrades in `test/operations` and `test/known/fixed/rolling-upgrade-under-overload.py` start from 0.6.0.
