# When level 4 begins

**Replaced** by [serving beside one release](serving-beside-one-release.md). No client holds a level back now.

## The problem

Earlier levels only added things, so the leader raised them as soon as every member could read them. Level 4 also refuses requests that 0.4.0 took: an ID that is no UUID, and a write or position with no epoch on a restored log. Under the old rule the restart of the last validator would stop such a client, at the very moment when going back becomes impossible.

## Options

| Option | Shuts a working client out | Cost |
| --- | --- | --- |
| Raise at once, as before | Always | None |
| Raise only on a command | Only if the operator has not looked | An operator who forgets runs for ever with no voids and no archive. |
| Hold the level while such requests are seen | Only one that is silent from its validator's upgrade until a minute after the last | A minute's wait, and a command for the impatient |

We chose the third. A validator holds the level for a minute after its start, since a sole voter has otherwise seen no client at all. After such a request it holds it for 25 hours, so that a daily job keeps the hold up. Only a request with a good signature or token counts, or a stranger could stall an upgrade. The hold is in memory, so a restart of that validator forgets it. A client that is missed gets a refusal that names the cause.

The first draft had one period of a minute for both. A request would then have left the status before an operator had read it.

## Commands that two releases spell differently

The `weir` of 0.2.0 removes a limit on retention by leaving it out. Since 0.3.0 that keeps the limit. 0.4.0 guessed the sender from the command's shape, in two rules, and missed `--max-bytes 3TB --max-age 0`: it reported success, and the limit went on deleting.

| Option | Breaks |
| --- | --- |
| Every command names the API's version | Every script that administers over HTTP |
| Only a command whose meaning differs | Scripts that leave a limit out, and 0.4.0's `weir retention` with one limit |
| The same, but only while the limit is set | Fewer, but the check reads a state that may be stale, so it is a guess again. |

We chose the second. It goes by the request alone, and applies at every level, since it ends a loss.

## Logs below level 3

No program older than 0.4.0 may run beside this one, so a leader raises such a log to level 3 without asking its peers, and no command is taken until then. That removed the respelling of commands, the checks for left-out fields and their tests.
