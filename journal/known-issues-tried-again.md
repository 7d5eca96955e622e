# The known issues, tried again

**The problem.** Seven known issues had no script, and four scripts sometimes passed. Each was tried on one busy machine, near `6c9c5719`.

## Scripts that had passed

All four bugs remain.

| Script | Change | Result |
| --- | --- | --- |
| Proxies with TLS | The load jumps to 12,500 a second, where it was 6,500 | The slowest answer took 5.6 s in two runs, and 1.2 s without TLS. |
| Forgeries | 50,000 a second, where 25,000 had let up to 794 genuine writes of 1,000 through | 88 committed. |
| Rationed syncs | The load jumps to 60% of the disk, where a fifth is now taken whole | Three runs refused 1,056 to 1,488. A shorter run with no ration refused none. |
| Slow syncs | It wants 99% taken, since 90% let a run pass with 91% | One run on crowded cores took 14%, so the row had understated it. |

## New scripts

| Issue | What provokes it | Result | Control |
| --- | --- | --- | --- |
| A forgotten trim | The script holds the deleted files open, so they free no inode and the crash needs no timing. With no inode at all, nothing was deleted in 10 s. | `repairing`, in two runs. The stall is not scripted. | `trimmed` |
| A region falls behind again | Ordered wallets, and watching for over 30 s after it is current | 3 runs of 3, by up to 582,000 records | 11,695 at most |
| Readers unseat a leader | 300 readers. Neither 16 nor 48 did. | An election in 3 runs of 3 | None |
| New writes pass for resends | Random IDs, with the storm in another group | 19 beside 898,558 commits | Not run |
| Single writes crowd out batches, a new row | A batch's forecast wait includes the queue of single writes, which is the likely cause. | Light gateways committed 66% and 72% | All |

## Removed rows

| Issue | Recipe | Result |
| --- | --- | --- |
| [Timeouts at 30,000 requests each](single-writes-in-rounds.md#the-sizing-rule) | Three validators on four cores each, with Ed25519 and bare disks | One valid run of 15 s took 90,045 a second at a p99 of 21 ms, with no refusal or timeout. The first report was from separate machines, which were not tried again, so the sizing rule stays. |
| [Refusals after a registration](occasional-failures.md#the-last-two) | The same scenario's first 3 s, on two cores | None in 12 runs, where 15 of 84 had some. Chance alone would give that one time in ten. |
| [Some 150 gRPC timeouts](refusal-by-rank.md#on-capped-disks) | Eight gateways, and nine validators at 11 MiB/s | None in 2.5 million writes. It never repeated on one machine, and a host's pause gives the same count. So no fix is shown, but no bug is either. |

## Security

None of the three has a small, whole fix. [The token](bugs/stopped-outbox-leaks-its-token.md) needs every caller to check its listener, [the order](bugs/proxy-can-reorder-an-ordered-request.md) needs a new stored record, and only a check tells [a forgery](bugs/open-bugs-of-overload.md#forgeries-stop-commits-on-few-cores) from a genuine write on the same connection.

## The removed rows, tried once more

All three were tried again at `dc498687`, on one quiet machine of 32 cores, in three runs that alternated with release 0.5.0. None showed in either release, and every run was valid and broke no promise.

| Issue | Recipe | Result for 0.6.0 |
| --- | --- | --- |
| Timeouts at 30,000 requests each | Three validators with four cores each, Ed25519 and the machine's disk, were offered 90,000 single writes a second for 15 s. | They committed 75,817 to 78,556 a second and refused the rest. No write timed out, and the worst p99 was 150 ms. |
| Refusals after a registration | Nine validators, three proxies and the load shared two cores, for 3 s after 35,000 gateways were registered. | None came in 24 runs, nor in 24 of 0.5.0. At the first report's rate, chance would give 24 clean runs about one time in a hundred. |
| Some 150 gRPC timeouts | Eight gateways flooded nine validators at 11 MiB/s for 30 s. | None came in 4.1 million commits. |

The first and the last were reported from separate machines, which were not available.
