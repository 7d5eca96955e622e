# After a restore, every payment passes unpaid transfers

## The problem

After a restore an unpaid transfer waits for the last turn, which follows the voids. A payment behind it waited too, so another outbox's void could overturn it. One way into that state had a fix, which compared the row's times of acceptance and commit. Tests in simulated time then showed four ways that remained.

| The outbox | Ended with |
| --- | --- |
| Found a payment, and took its `PUT` behind a backlog, in the same millisecond or after its clock went back | The payment cancelled |
| Lost the answer to a charge, and heard that of its refund | The refund cancelled |
| Sent a void for a transfer behind a backlog, and heard that another outbox had paid it | The payment cancelled |
| Took the `PUT` of a found charge while that waited for its turn, and then met a second restore | The refund before the charge |

## The options

| Option | Fault |
| --- | --- |
| A flag in place of the two times | It mends only the first row. |
| Send the unpaid transfers ahead of a payment in the payments' turn | One of them may have been cancelled at another outbox, whose void has yet to be sent again. |
| Let every payment pass | A refund passes a charge whose answer was lost. |
| **Let every payment pass, and store no payment while an earlier transfer's answer may be lost** | A lookup, in a rare case |

We chose the last. Before an ordered outbox stores a payment, it looks up the first earlier row that still waits. If the log has that one, it stores it and looks at the next. If not, the log has none of the rest from this outbox, whose sends commit as a prefix. So a payment behind an unpaid row was ahead of it in the log as well, and loses nothing by passing it. Only keys are compared, and they are counts. Answers that come in order cost one search for each sync, and no lookup.

For the last row, a `PUT` now gives the waiting payment its new place at once, and marks it as claimed. It still goes in the turn of found payments, and is the outbox's own from its commit. Making it so at once would have been simpler, but a repeated `PUT` of a refund at a replica would then pass the charge at the first outbox.

`outbox/passing_test.go` has all four, and each failed before the change.
