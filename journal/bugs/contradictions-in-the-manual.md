# Eleven places where the manual of 0.3.0 contradicted itself

A model that had not written the manual listed its promises, and found these.

| The contradiction | Which side was wrong | Now |
| --- | --- | --- |
| No write commits twice, but one "commits a second time" after a salvage | The system | A salvage keeps intact IDs, and gives `too_old` for those that may be lost. |
| No fault makes an answer wrong, but a rolled-back sole voter serves its old log | The system | [One form is left](sole-voter-snapshot-forks.md). It is a known issue, and the guarantees point to it. |
| The outbox's "exactly once" through a restore left out `lost` transfers | The manual | The promise names them, and they go through when they are put again. |
| A retired key "opens nothing", but its outbox's report counts | Both | [Such a report can only raise the figures](retired-key-lowers-the-report.md), and the page on security says so. |
| A first backup gets "the IDs of all earlier records", which are forgotten by default | The manual | It gets those that the cluster still remembers. |
| Restored records "count as new" for age, or go on from the last file's date | The manual | The second holds only for a folder of 0.2.0 or earlier. |
| A swamped validator "refuses at once", or "answers late" | The system | It is [still open](open-bugs-of-overload.md) for floods far beyond the cores, and is a known issue. |
| `over_capacity` is 429 or 503, and "every validator would say the same" | The manual | It is 503 only at the limit on connections. The limits on memory and cores are one validator's. |
| The epoch rises only at a forced recovery | The API's description | It names restores too. |
| When an outbox's folder is bound to a log | The manual | It gives one rule for the log and one for the gateway, as `outbox.Config` does. |
| A cluster has "3 to 15" validators, or may have one or two | The README | It has up to 15, and needs three to survive a failure. |

## Why it needs no test

This is a list of corrections to the manual. It is the report of no single bug.
