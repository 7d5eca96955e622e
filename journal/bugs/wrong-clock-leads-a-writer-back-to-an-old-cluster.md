# A wrong clock leads a writer back to an old cluster

Found by a model that had not written the code. It is open. A fix was built as a trial, and was not kept.

## How it showed

A site's epoch was dated an hour ahead, and an earlier backup was restored at another site. The old site came back, and an outbox left the new log to pay into it.

## Cause

Two epochs that do not know of each other are ordered by their dates. A writer [hears the same](../epochs-in-order.md#what-a-stronger-promise-would-cost) whether the later date is true or not, so no rule both follows every honest restore unaided and never goes back. A sound rule must [stop at both clusters](../the-last-four-losses.md#a-wrong-clock).

## The trial

Each `Recovery` listed the epochs that its maker knew of, and the Go client moved only by descent or by that list. If it met any other epoch with a later date, it moved to that number plus one, which no cluster has. Since no writer goes back, that stops it at both clusters. It needs no second stored epoch, and the usual error already names the way out, which is `weir vouch --after` on the cluster that is meant.

The script passed. We then ran a plain disaster with every clock right: a backup, two vouches, and a restore on fresh hosts. One outbox ran throughout, and the other had been stopped between the vouches. Each cell is one run, which waited 20 s.

| Is the undone payment made good? | Today | The trial |
| --- | --- | --- |
| The running outbox, after the restore | Yes | **No** |
| The same, after the vouch that its error names | Yes | Yes |
| The other outbox, started after that vouch | Yes | **No** |

The last row is why it was not kept. The vouch begins an epoch, which is a stranger to every writer that slept through it. So each late gateway needs another vouch, which drops every token, suspends every key and stops every shard again. Among thousands of gateways some always sleep. Seven tests of the outbox failed too. Their fake log gave no list, as a restore on fresh hosts gives none.

## What is left to try

The list must be able to grow with no new epoch: a command that says "this cluster replaces that epoch", and one for all epochs so far. The second is the operator's word in place of the clock's, so a site with a wrong clock could give it too, unless it is tied to exact numbers. That needs a new command, both clients, and a new step after such a restore. It is not built.

To distrust only a date that is still in the future would pass the script, and fail once that date had come.

## Test

`test/known/bugs/wrong-clock-leads-a-writer-back-to-an-old-cluster.py` is expected to fail.
