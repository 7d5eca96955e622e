# A restore revives no rights

**The problem.** A backup holds the same bytes whether or not a token or a key was taken away later. Restores kept them all, and then came `--keep-tokens`, `--revoke`, and rules that guessed from the operator's own token whether to ask. Three scripts still showed a removed credential working again.

**The decision.** What cannot be known to be current grants nothing. A new epoch has one new token, and all keys are suspended until the operator confirms them.

| Option | Why not |
| --- | --- |
| Retire every key | A retired key never returns, so 35,000 gateways would need new ones. |
| A flag on each gateway | Gateways that registered after the backup would get `unknown_gateway`, which is final. One flag for the log refuses them too, so they retry. |
| A new reason for the refusal | Clients and outboxes of 0.4.0 already retry `catching_up`, for lookups too. The status has `keys_suspended`. |
| Suspend only at level 4 | Every existing backup is below it. |
| Leave the keys live after a restore from an archive's newest manifest | See below. |

**The archive is no exception.** A command that takes a key away answers only once a manifest holds it, so the newest manifest knows every acknowledged revocation. At first a restore from that left the keys live, to save a step in the worst outage. It told a copy by its location, an import by a flag, and an abandoned archive by a marker. But a bucket that is rolled back in place, or left while out of reach, holds the same bytes as a current one, and an independent test had a revoked key commit that way. Only the operator knows when the cluster was lost, so those three guesses are gone.

**Validators have rights too.** A restore listed again a validator that had been removed since, and that copied the log as soon as it was started. A restore, a recovery and a vouch now refuse until `--members` names the present members. Only members are sent records, so that also covers one that was both added and removed later.

| Option | Why not |
| --- | --- |
| Go by the configuration's `peers` | A removal does not change them, and they may be as old as the backup. |
| Name the removed | To forget one would grant a right. To forget a member only costs a `weir validator add`. |
| Suspend the members, as with keys | It needs the same word, but later, in a cluster that cannot elect or grow meanwhile. |

A vouch makes the others leave in the entry that begins its epoch. It refuses while one of them runs, since the rest might then be no majority without it.

**What nothing can tell.** A wrong list, or a wrong confirmation, revives a key or a validator.
