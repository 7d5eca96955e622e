# The last four losses, tried again

Four [known issues](../docs/known-issues.md) can lose, double or misorder a payment. At the end of 0.7.0, a model that had written neither the code nor [the earlier arguments](what-no-fix-can-prevent.md) tried to refute each. None was fixed. Three have a fix that is not built, so their rows are bugs and no limits.

| Issue | Verdict |
| --- | --- |
| A wrong clock leads a writer back | A fix exists, but it is more than the list that was proposed. |
| An undeclared spelling | A fix exists for callers whose clocks are within ten minutes. It stops programs of 0.6.0. |
| A sale that is dated past the upgrade | No fix covers every clock. One for a bounded lead exists. |
| The order of an outbox that is away | A fix exists, and it need not wait for a person, as had been argued. |

## A wrong clock

A writer is in epoch A, and meets B. Both were restored from one backup on fresh hosts, and B has the later date. In the first history a fast clock dated B, and A replaced it. In the second, B replaced A. The writer hears the same in both.

[The proposed fix](epochs-in-order.md#an-attempt-to-refute-that) has writers move only by descent, or to an epoch that lists theirs. Its cost was given as a stall. But a writer that does not move also stays, so it takes writes to A if that runs. We tried it on real processes, with one outbox that lists both sites, and a build whose `Info.Follows` ignores dates. Neither epoch would list the other here. `weir vouch --after`, an hour ahead, stood in for the fast clock.

| The replaced site comes back, one run each | By date, as today | By descent |
| --- | --- | --- |
| A fast clock had dated it | **The outbox pays into it.** | It does not. |
| Every clock is right | It does not. | **The outbox pays into it.** |

So the list alone trades a loss that needs a wrong clock for one that needs none. A sound rule must stop the writer at both clusters once it has met two epochs that it cannot order. It must store that across restarts, and go on only in an epoch that lists both. Every restore on fresh hosts from a backup that is older than the writers' epoch would then stop them until an operator vouches. So would any such old cluster that comes back. It needs a field in `Recovery`, both clients, and a second stored epoch in every gateway, and it is not built.

B could also state its age by its own clock, which cancels a steady error. That fails once the clock is put right during a reboot, so it only narrows the case.

## An undeclared spelling

The argument was that nothing dates the last old outbox, and that the log could shut one out only by refusing every plain writer. But it could do both for one gateway: the first write that states a spelling could make the log refuse that gateway's writes that state none. That moment would serve as a declaration's date, and turn on the lookups for names up to ten minutes after it. It covers the outbox that is cut off too. This was only reasoned.

Refusing in both histories costs much. A gateway's old replicas stop when its first is upgraded, and its plain writers of 0.6.0 stop too, though nearly all use the usual spelling. Every gateway with UUIDs makes seven lookups a sale for ten minutes. A restore that loses the date also needs a screening of payments that are made good, which are now sent in any case. It is not built.

A date without that refusal, such as the rise to level 6 or a folder's first start, misses what an old replica pays afterwards. That is the usual order of a rolling upgrade, so it was not built either.

## A sale that is dated past the upgrade

The log is upgraded at noon. A minute earlier, the first folder paid a sale under a random ID. At 12:04 the second folder gets a name that is dated 12:02, with the same payload. In one history it is that sale, from a clock that is three minutes fast. In the other it is a new sale from a right clock. The log, the second folder and the request are the same. Only the first folder differs, and it may be gone.

The same pair exists for every date after the upgrade, with a clock that is further ahead. So a folder that refuses in both histories refuses every name for ever. No fix covers the whole issue.

The earlier attempt proposed to refuse only the first ten minutes' names. That ends the script's case, but not for free: the new sale above could never be paid under its name. After its 410 the manual has the caller look for the payload, which it would find, and so drop an unpaid sale. That would happen with right clocks, and at gateways with one folder.

A folder could instead wait for a day, as an empty one does, only if the log may hold old records of its gateway that it lacks. That spares a sole folder, and covers leads of up to a day. It needs the search that [was deleted](outboxes-send-only-on-an-upgraded-log.md), and serves only an upgrade from 0.4.0, which itself paid such a repeat twice. It is not built.

## The order of an outbox that is away

The second outbox holds a refund that it has only found. It cannot tell a first outbox that is away with the charge from one whose folder is lost. [It was argued](claimed-payments-wait.md#what-is-left) that a fix must therefore wait for a person. That takes the second outbox's knowledge as given.

Before it calls another's payment paid, an outbox could copy all its gateway's earlier records that a restore may undo, as [its own reads](own-records.md) now allow. It would send those again first, in their former order. Each outbox would then hold a prefix of the gateway's records, and senders of prefixes cannot pass each other, whoever is away and however many restores follow. Each replica would store all the gateway's payloads, in rows that have no reference, and such an answer would wait for the copy. That is a new format of the store. It was only reasoned, and is not built.

We also ran three outboxes in simulated time, with twelve payments, random repeats and lookups, and a refused payment in each epoch. The counts are of outboxes in 400 seeds, or in 200 for the last row.

| | A payment passed one that its payer had taken before it | A repeat passed one that its second outbox had taken before it |
| --- | --- | --- |
| One restore | 0 | 270 |
| Two restores, within 20 s | 1 | About 300 |
| One restore, with an outbox away | 120 | Not counted |

The last column shows that only the payer's order is kept, even if all are running, and the row now says so. Four of those disorders [were not reported](bugs/disorder-of-repeats-goes-unreported.md), which is fixed. No payment was lost or doubled.

A staged run showed the second restore plainly, with other records that raised the positions between the two. A row would have to keep its first position beside its present one to end that alone, which is a new format too.
