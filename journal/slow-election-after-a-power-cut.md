# After a power cut, a bare majority was slow to elect a leader

**Found** by the project's fault tests, and shown by a black-box test by a model that had not written the code. It is open.

**How it shows.** One of the two validators that come back had been catching up, on a disk of 4 MiB/s. They have no leader for 7 s, where 5 s are promised.

**Cause.** By the logs, the election is not where most of it goes. That validator took 4.2 s to open its folder, against 1.1 s for the other, and the leader came 3.4 s later. A start reads the log from its last waypoint, which is up to 16 MiB, writes again what is not known to be synced, and replays before it votes.

**What was weighed.** Closer waypoints would shorten the read. To vote before the replay ends would let a validator act on members that it has yet to apply. Neither was tried.
