# A removal needs witnesses

This replaces the section on replacements in [the entry on growths](snapshots-from-before-a-growth.md#replacements).

## The problem

The disks of removed validators are old disks that cost no fault. With them and one snapshot, three voters [forked after one replacement](bugs/snapshots-of-replaced-validators-take-writes.md). An epoch at each replacement ends that, but stops every plain writer at each repair.

## The idea

Folders with no markers go on only by a unanimous election, so they need every voter that they list. One of those that remembers a later entry stops them. The fork after one replacement needed a third voter that had been down throughout. So the count that matters is of the voters that would have to forget, and the leader can know it.

- The *elders* are the voters that have counted since the epoch first had two. Every membership of the epoch lists them all.
- Before a removal, the leader already commits an empty entry, which follows every earlier change. The elders that stay and hold it are the *witnesses*.
- The removal goes on only if the witnesses outnumber the faults that the remaining voters tolerate. Their number also bounds later promotions, by the rule for growths.
- The membership just before the removal needs no witness, since the removal commits on a majority of the rest.

In a new epoch every voter is an elder, and the healthy majority that any removal needs is enough. So `weir validator grow` always ends the wait.

| Option | Epochs to replace one of three | All three | A lost region, three of nine | Covers |
| --- | --- | --- | --- | --- |
| One at each replacement | 1 | 3 | 3 | Every writer that has met it |
| A count that clients carry | 0 | 0 | 0 | Only new clients that store it, and no plain writer |
| **Witnesses** | 0, or 1 if another is down | 1 | 0 | The same as the first |

A removal never begins the epoch by itself, since that stops plain writers at an hour that nobody chose.

The state cannot tell a removal that waits from one that is under way, so `weir validator grow` first gives the latter ten seconds. Otherwise a script that ran it after each removal would begin epochs by chance.

## Where it is more careful than it need be

A growth's epoch begins before its newcomers vote, so they are no elders. After three have grown to nine, or one to three, the first removal of an elder needs another epoch. Old folders from then would wait for most of the newcomers too, and counting those would spare it. We left that out, since it needs a second argument about absent members.

`test/model` has no epochs of this kind, and has not checked the rule. The simulation plays each row of three.
