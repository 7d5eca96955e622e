# A validator with stale tokens gives everybody a short status

**Problem.** A validator that was cut off, or empty, showed its whole status to a removed token: the names of tokens and gateways, what waited there, and addresses. It holds the same bytes whether the token is the operator's or a thief's. Deleting `weir.lock`, or copying the folder, also gave that token five more minutes of reads, since the file's date said when the validator was last current.

| Option | Against it |
| --- | --- |
| Refuse the status | It would end five minutes into every outage, when it is needed. |
| Leave out only the gateways | `weir status` then said that nothing waits. |
| **Ask for no token, and give what `/metrics` shows** | An operator loses the settings and the reports in a long outage. |

The short status lists the fields that it keeps, so a new field is private by default. It also keeps the sentence on what the validator waits for, without the text of errors. That holds only validators' names, counts and epochs, and an outage cannot be mended without it.

The time of the last confirmation is now the content of `weir.lock`. A missing or empty file grants nothing, and a copy keeps the old time. Giving no time at all after a start would have been simpler, but would stop the readers of a survivor that restarts in a short outage.
