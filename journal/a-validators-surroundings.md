# A validator's surroundings

Four faults in 0.1.0 came from outside the protocol. In each, the validator could not do its job and did not say so.

| Fault | Cause | Choice | Set aside |
| --- | --- | --- | --- |
| With its folder deleted, it acknowledged writes | An unlinked file still takes writes and syncs | After each sync, two `stat` calls check that the folder and the file are still at their paths. A listing twice a second covers closed files. | A periodic check alone acknowledges lost writes until it next runs. A link count misses a moved folder. `inotify` is Linux only, and comes after the fact too. |
| A full standard error hung it | The loop wrote log lines itself | A bounded queue that drops lines and counts them. The probes also watch the loop, whatever stops it. | Making the descriptor non-blocking changes it for every process that shares it, and cuts lines in two. |
| Idle connections used up its descriptors | `limits.connections` ignored the limit on open files, and so did 256 surplus connections and 256 peer handshakes | All three are sized from that limit at start-up. | Retrying a failed open leaves the log waiting for a stranger to hang up. |
| A clone and its original took turns | Any offer replaced the link under its name | The process at the listed address holds the name. | See below. |

## Clones

"A live link is never replaced" is not enough. Whenever a peer restarts, the two race for it, and a clone that wins the leader takes the vote.
Letting a link in and checking it afterwards leaves a moment in which the clone's pulse changes the members. So a validator refuses an unknown process until its own dial of the listed address has failed,
and goes on dialling while its link leads anywhere else. The answer on the bulk connection now carries the listener's run, in a field that 0.1.0 sent empty and ignores.

The cost is one more dial for each link that a peer made. A validator that comes back at another address, with its old connections left half open, waits until those time out.

## Not covered

A file that is overwritten or truncated in place keeps its name and inode. That is damage, which checksums find at the next read, scrub or start.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A trim works even with no free byte, since each validator holds 64 MiB in 16 files named `reserve-*`. That fails if they are used up, if the file system never allocated their blocks, or if root has filled ext4's reserved blocks. Then free about 200 MiB yourself on a majority. A snapshot keeps the space of those files and of the trimmed records, so delete it. On Btrfs, a validator that has run since before the disk filled has another 32 MiB that no snapshot keeps, so commands work meanwhile.
