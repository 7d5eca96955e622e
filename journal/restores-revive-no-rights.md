# A restore revives no rights

**The problem.** A backup holds the same bytes whether or not a token or a key was taken away later. Restores kept them all, and then came `--keep-tokens`, `--revoke`, and rules that guessed from the operator's own token whether to ask. Three scripts still showed a removed credential working again.

**The decision.** What cannot be known to be current grants nothing. A new epoch has one new token, and all keys are suspended until the operator confirms them.

| Option | Why not |
| --- | --- |
| Retire every key | A retired key never returns, so 35,000 gateways would need new ones. |
| A flag on each gateway | Gateways that registered after the backup would get `unknown_gateway`, which is final. One flag for the log refuses them too, so they retry. |
| A new reason for the refusal | Clients and outboxes of 0.4.0 already retry `catching_up`, for lookups too. The status has `keys_suspended`. |
| Suspend only at level 4 | Every existing backup is below it. |
| Suspend after a restore from the archive too | It is safe, but adds a step to the worst outage, which an operator in a hurry would answer blindly. |

**The archive's exception.** A command that takes a key away answers only once a manifest holds it, and such a command starts a round at once. So the newest manifest knows every acknowledged revocation, but only while the cluster keeps that archive. A copy elsewhere is told by its location, an import by a flag, and an archive that was left by a marker, which is written before the command that leaves it.

**What nothing can tell.** A bucket that was rolled back in place, or left while it was out of reach, holds the same bytes as a current one. The same goes for the archive of a cluster that was since restored from a backup made before that archive was set. A wrong list from the operator also revives a key.
