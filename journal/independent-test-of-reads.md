# An independent test of what readers are told

It ran on three real validators on one machine, unless a row says otherwise.

| Promise | Evidence | Result |
| --- | --- | --- |
| A cursor continues its own history or fails | 732 cursors over HTTP pages, tails and TypeScript, and 676 commands, through 16 restores, recoveries and vouches | It held. Three running tails stopped at a vouch that lost their records. |
| What names no epoch means the first | 3,180 reads and lookups, and writes after each step | It broke after a backup of 0.4.0 was restored, since that is at level 3. Fixed. |
| A backup checks a cursor | 169 reads | One that ended before the cursor printed nothing and succeeded. It now fails. |
| A range equals a full read | 90 ranges on files of 0.4.0, also with a damaged index | It held. |
| A range omits nothing silently | The model of ranges, made to count trimmed records | Trimmed undated IDs were passed over. That now gives `trimmed`, at the cost of a `since` in every later range by ID. |
| `trimmed` has a cause | One answer in a black-box run, and then a unit test | A deletion during a seek made the times unknown. The seek now starts again. |
| The status shows what waits | Two outboxes, one cut off with a transfer, and a rolling restart | The status listed only the other, since one validator alone holds a report of nothing. Closing a month now includes counting a merchant's outboxes. |
| The same | An outbox behind a proxy that holds its write | Its check-ins said that nothing waited. They now count a write that is 5 s old. Reports on writes do not, or every backlog would end as `Silent`. |
| A command needs the log's ID | A profile with none | `weir backup` took any log. It now refuses. |

Not tried: wrong clocks, paused validators, an old majority that still runs, and lineages near their limit.
