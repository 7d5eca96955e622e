# A node as a state machine, and no Raft snapshots

## The problem

The bugs that lose data need a power cut during a sync, on a node that has just been restored, while a trim is under way. Tests on real processes reach such moments by luck, and cannot replay them.
And the Raft library's snapshots fit badly: our state below the trim point is gigabytes of sealed IDs, which keep growing during a transfer.

## Options

These were weighed, not built side by side.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Concurrency | A goroutine for each stage; or one loop that asks a host to do its I/O | One loop. The simulation then runs the very code that the server does. Its cost is that one core bounds the leader: see [the hot path](hot-path.md). |
| Catching up past a trim | Raft's snapshot message; or the follower fetches what it lacks | Fetching. A snapshot names one index, which is stale by the end of a long transfer, and that is the known way to loop for ever. A fetch is worked out afresh from the folder at each step. |
| The state for a joiner | A checkpoint at the trim point; or the newest, ahead of the joiner's log | The newest. It needs no old checkpoints, and gives a joiner the gateways' keys at once. A configuration from the future is safe: any majority of it includes a voter with a longer log, who refuses the vote. |
| Founding | Founded folders, copied to the hosts; founding when all are empty; a command to running, empty validators | The command. Copying a founded folder again after a wipe would bring a Raft ID back with no log. Founding by itself would turn the loss of all disks into a new, empty log. |
| Comparing notes | A handshake; or notes on every pulse | Every pulse. There is no state to lose, and a late note works like an early one. |
| Receipts | One for each batch; or runs of numbered writes | Runs. A slow ID lookup then holds up no other write's answer, and a batch is still one receipt as a rule. |

Since founders also get their first checkpoint by fetching, every cluster start tests the path of a replaced disk.

## Wrong guesses

- We thought that a follower needed to tell the leader of its new base only while its log was empty. One that held the leader's base but whose acknowledgements had been lost stayed stuck. The simulation found it within minutes; [its page](simulation.md) lists the others.
- We saved the gateways one second after they changed, on all validators at once. That stalled every disk together, and put the p99 of the first second at 65 ms instead of 15. They now take turns.
- We expected a restart to be quick because it reads only the tail. It also replays what the ID index has not flushed, which was up to a few hundred megabytes. After a power loss on all nine, with reads capped at 11 MiB/s, that took about 35 s. [Flushing in parts](id-index.md#bounding-the-replay) cut the bytes to about a third.
