# An independent test of proved disks

| Promise | Evidence | Result |
| --- | --- | --- |
| An old disk erases no write. | Three scripts of 0.4.0, once each: a rollback, a vouch for old copies, and a sole voter's snapshot | Held |
| A revocation stays in force. | `TestAVouchBringsBackNoKeyAndNoToken` | A vouch undid it. Fixed. |
| A voter that was left out overrides nothing. | `sim/vouch_test.go` | Broken. [Fixed](vouched-epochs.md). |

**Rights** travel in the entry that begins the epoch, so the old ones never hold in it. The command prints its token first, since the epoch may begin after an interruption.

**Two vouches.** A vouched election draws its term at random. If a rollback makes the cluster forget one, the next draws a lower term half of the time. The first winner had applied nothing that differed, so it was trusted, and its log won the next election. On real processes 445 of 447 writes then failed, and the simulation showed a committed entry replaced.

**Not tried:** a recorded history under random faults or overload, five or nine voters, changes of members, vouches on two sides of a cut, `trust_own_disk`, faults of the runtime folder, upgrades, and the times of restarts. The two new assumptions and the replaced tests were not reviewed.

## A second test: a recorded history

Sixteen clients used five validators of `9c5329e3` for three minutes. There were six each of kills, pauses, reboots and power cuts to all, and 18 rollbacks of a minority, 12 of them with the other holder down. All 357,543 acknowledged writes were in the five logs once, in epoch 1, and none of 18,400 reads or 9,722 lookups missed one. With `trust_own_disk` the same check found 6,555 lost. It had no partitions, changes of members or overload.

| Assumption | Review |
| --- | --- |
| Memory never goes back | It holds. A hypervisor's generation ID could narrow it. |
| Old disks are a minority of the former voters too | It holds only if they also reboot. Three of three that were rolled back beside their markers each warned of a snapshot, and then lost 20 writes in one epoch. A marker that contradicts its folder could count as lost data. |
| A caller dates no old transfer after the upgrade | It holds. |
| No old outbox runs beside a new one | It is a trade-off, since the new one could wait for level 4. So it is a known issue. |

## A third test: partitions, members and overload

Seven runs of three to seven voters took 18 minutes in all, and committed 193,000 records in an overload. Clients wrote, resent, read and looked up, and the record of that was checked against about 60 rules. The main fault let a bare majority commit, rolled a minority of it back, and cut off or rebooted the other holders. It ran about 70 times, also in the midst of changes of members.

| Promise | Evidence | Result |
| --- | --- | --- |
| An old minority costs no write, and no read misses one. | Those runs, with power cuts to all, wipes, and one-way and partial cuts | Held. With `trust_own_disk` the same check found 173 lost. |
| A position belongs to one epoch. | 16 clusters with a vouch on each side of a cut, a voter that changed sides, and woken leaders of the first epoch. 22,000 writes, lookups and reads each. | Held |
| A majority that goes back beside its markers waits. | 20 clusters, some then killed, rebooted or rolled back again | Held |
| The same, where a minority of them also reboot | 10 clusters | Three lost writes, as the guarantees allow. The disks and markers are then those of a minority's rollback and a reboot. |
| A tail is never silent for over 5 s. | About 1,000 tails | One was silent for 7.8 s while there was no leader. |

**Not tried:** a change of members within a forgotten epoch, nine voters, and an upgrade.
