# The log store

**Problem.** One log must serve Raft and readers on a disk whose byte rate is the product's limit, at 200 to 2,000 syncs a second.
After a crash it must tell three things apart: a torn tail, which is cut; damage, which peers repair; and a folder that has forgotten something, whose Raft ID must retire.

The options below were weighed on paper unless a measurement is given. [The format](../docs/format-log.md) has the current figures.

## Choices

| Question | Chosen | Passed over |
| --- | --- | --- |
| A library? | Our own. | By their documents, hashicorp/raft-wal and tidwall/wal check no checksum on a read, and etcd's and Pebble's logs cannot read by index. None was run. |
| Replacing a suffix | A cut frame, with the position of the last entry kept. | Truncation costs a sync, and can take the vote back. Overriding by index alone would make the scan of one segment depend on the one before, for that position. |
| A torn append | All or nothing: the state frame ends it. | Keeping whole entries without their state leaves entries of a term that was never stored. |
| Frame headers | Uvarints: about 62 bytes for an entry and a state, 0.8% of a 15 MB/s disk at 2,000 appends a second. | Fixed fields would take 90. The synced offset stays fixed-width, so that a repair can rebuild a lost header at the same size. |
| Rotation | The footer shares a data sync. The next segment has a temporary name until its first data sync. The extra cost is one folder sync. | Closing, creating and naming in one go costs two more syncs. Creating under the final name makes a crash look like a destroyed segment. |
| The index | In the segment, about 5 bytes an entry, loaded on first use. | A file of its own needs its own sync and doubles the names. |
| A flipped byte outside the entries | Two copies of the header; the footer is rebuilt from the frames. | Peers cannot supply either, because their segments end elsewhere. |
| Recording a trim | Rename an empty file, sync the folder, then remove segments in any order. | A manifest needs free space. With no record, removals that reach the disk out of order look like lost segments. |
| A suspect tail | Close it as it is and start a new segment. | Truncating destroys what an operator might need, and a copy needs 64 MiB. |

Two names of one counter file can come only from copying a folder over another, since a rename is atomic.
That catches one restore that the counter misses: after the log restarts from a checkpoint, the restored segments are void and the log looks whole, though the folder's other files have gone back.

## A disk that something else fills

Credit stops while 128 MiB is still free, but another program can take that. A trim then needs space three times before it frees any: for its entry, for the sealed IDs and for a checkpoint.

| Option | Standing |
| --- | --- |
| One reserve file, removed when space runs low | Whatever is filling the disk takes it all before the operator arrives. |
| Cutting one file short, by what each write needs | Frees no inode, and on a file system that shares extents perhaps no space. |
| **Sixteen files, one removed for each write that does not fit** | Chosen. The log may use only eight, or a validator that is catching up would leave nothing for the IDs. |

The files are allocated and not written: 64 MiB would be six seconds of the reference disk. Only writes, creations and renames are tried again, never a sync.

## Bad sectors

Writing a peer's copy over one frame is not enough: the write reads the rest of its first and last blocks, and fails there. So a repair zeroes those blocks, and the neighbours are then repaired in their turn.

Taking every `EIO` at start-up for damage would let one outage of shared storage retire a majority's Raft IDs. Only a file that is otherwise readable counts as damaged.
The tests use a disk in memory that behaves so. No real failing drive was tried.

## What the tests can see

The crash tests compare the log with a model, after a power loss at every operation of 40 seeded runs, and through 7,500 lives with failed syncs and full disks.
To check the tests, 17 guards were removed one at a time. Six removals went unnoticed at first, and each now has a test.
One of them, the sync after undoing a write that did not fit, can only be counted: the disk in memory keeps a single unsynced version of each block.

## The lab's slow disk

A simulated sync that ends late lowers the disk limit that every result is quoted against. Mean time for one sync, on a shared 32-core virtual machine:

| Way to wait | For 0.5 ms | For 5 ms |
| --- | --- | --- |
| `time.Sleep` | 1.15 ms | 5.36 ms |
| `select(2)` | 0.63 ms | 5.25 ms |
| `select(2)`, ended early by its median lateness, then a spin (chosen) | 0.51 ms | 5.06 ms |

The first guess was that a sleep in the kernel would be close enough. It was 5% to 25% late. The spin is at most 250 µs for a sync.

The lab's power loss tears only bytes added since a file's last sync. It keeps overwrites and changes to names, which the disk in memory also loses.

## Measurements of 0.1.0

That release had no waypoints and read the whole last segment at start-up. The figures are from `go test -run - -bench . ./internal/storage/logstore`, on a shared 32-core AMD EPYC virtual machine with ext4 and a warm page cache. Records have 336 bytes.

| Operation | Time |
| --- | --- |
| Append an entry of 1, 20 or 200 records, without the disk's sync | 4, 21 or 130 µs |
| Read 1 or 150 entries of 20 records, checksums included | 9 µs or 1.2 ms |
| Start with a full last segment and 256 closed ones (as for 50 million records) | 96 ms |
| Start with a full last segment and 10,000 closed ones | 287 ms |

The start-up benchmark uses small closed segments, since only their ends are read.

## Damage to the last append

It was at first cut off as a torn tail. [A later entry](bugs/damaged-tail-is-cut-off.md) tells how the two came to be told apart.
