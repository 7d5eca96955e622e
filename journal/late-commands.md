# Late commands

## The problem

In 0.1.0 every attempt at a command was a new command. `token add x` stalled in a proxy, failed over and succeeded; `token remove x` succeeded; then the stalled attempt arrived, and x was an admin again.
The manual said that repeating a command is harmless, which is true only if nothing comes in between.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| A deadline on each command | It trusts clocks, and a late attempt inside the deadline still wins. |
| A random ID on each command, and a table of those that ran | It stops a second run. It does not stop an attempt that never ran from landing after its caller gave up and sent the opposite. |
| Compare-and-set on one revision number | It is right, but of any commands sent at once only one passes in each round. Reading the revision also needs a new route, which a 0.1.0 validator lacks during an upgrade. |
| Compare-and-set for each subject | A late command still lands after a later one on another subject. |
| **Tickets from the leader** | Chosen. Commands in ticket order all pass, and a ticket is also the command's identity. |

## What is easy to get wrong

- **A deposed leader still issues tickets.** A later command could get a lower ticket from it than a stalled one got from its successor. So a ticket is good only in an entry of the term that issued it.
- **A rejected command counts as later.** `token remove x` is rejected while the stalled `token add x` has not arrived, and the operator takes x to be gone.
- **A caller that is still waiting** gets a new ticket when it was overtaken, unless that was by a command on the same subject. Otherwise it would undo the later one by retrying.
- **A handover must not wait for a commit.** At first `move_leader` took its turn in the log like any command, so a leader that could not commit could not be moved, and `TestUncommittedTailStaysBoundedAcrossElections` failed. The leader now judges a ticket of its own term from memory, starts the handover, and appends the entry by which its successor knows a repeat.
- **The ticket is in the query.** Release 0.1.0 ignores the query of this route and refuses an unknown field in the body, so one client works with both and has no fallback.

## Callers with no ticket

The validator gets the ticket, and then checks that the caller's connection is still open. If it is, the caller had not moved on when the ticket was issued, so this covers a paused validator without a clock.
A request that a proxy holds and then delivers on an open connection has the same bytes as a change of mind. Refusing every exact repeat would break scripts that switch a weight or a bound back and forth.
So a repeat is refused only where it would grant access or delete records. A first and only attempt that a proxy delays cannot be recognized at all.

That left a hole: a delayed `add_validator` with no ticket listed a removed validator again. Each further command would have needed its own exception, so from release 0.3.0 a command with no ticket is only answered with one.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A long trim of an archived log goes in steps, each under its own ticket. Until the last, the answers are `catching_up` and 428, and some records are gone even if you give up.
