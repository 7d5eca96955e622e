# A sole voter's marker is a lease

**The problem.** A marker proves that a folder is as this host left it, and not that no copy has gone on elsewhere. Among several voters the log says that. A sole voter went by its mount, and two scripts had it acknowledge one position twice: one kept the volume mounted, and one covered the folder in sysfs that showed a new mount.

| Option | Why not |
| --- | --- |
| See the mount in more ways | It mends Podman alone. A copy that runs elsewhere, or a share that its server rolls back, changes no mount. |
| Compare the files' times of change | It would pass the script, which rewrites files in place. A true snapshot brings those times back too. |
| Let no marker prove a sole voter | Sound, and tried. Every crash and every upgrade then needs an operator, and drops every token. |
| Begin an epoch unaided at each start | Every plain writer stops at each restart, and a lost revocation goes unnoticed. |
| Have a vouch ask whether the former host has rebooted | An untrue answer forks the log. |
| Wait only if the folder last ran on another machine | A clone has the same machine ID, and a container has none. |
| **The marker lapses, and a vouch outwaits it** | Chosen. |

## Why it is sound

A sole voter renews its marker while it runs, to 30 s past the host's time since boot. Any other host needs a vouch, which takes effect only 35 s after that process began. One folder runs in one place at a time, so the former host's process ended before then, and its marker has lapsed. A start that finds it lapsed clears it, and so renews nothing.

The margin lets one clock run a seventh slower than the other. The time of day plays no part. A clock that cannot be read, or has gone back, counts as a lapse. No lease depends on a mount, so the rule is the same on every file system and on macOS, where it has been compiled and not run.

## The length

It is both the longest free stop and the least wait after a reboot. Thirty seconds cover the unit's restart after 2 s and the exchange of a program, and the wait is over before most operators have read the status. It also fits within the minute for which `weir vouch` waits. Both scripts pass unchanged, in 46 and 48 s.

## Limits

- A host whose clock stands still while it is frozen keeps its lease. That is close to a resumed snapshot of memory, which no promise covers.
- A folder that a restore has just made has no lease until its first start, which may be hours later. To copy it and start both is to restore twice.
- A marker of release 0.6.0 has no lease, and is believed once, so that an upgrade needs no vouch. It gets that release's check of the mount, [without which the upgrade was less safe than before](bugs/sole-voter-that-moves-in-its-upgrade-proves-a-snapshot.md), and has that check's gaps.
