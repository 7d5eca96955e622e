# A voter that had missed a unanimous election later elected a former host

Found by a black-box test by a model that had not written the code.

## How it showed

v1 was down, v2's volume moved to another host, and v3 rebooted. An empty stand-in for v1 let the two hold an election. Later the true v1 met a snapshot of v2 on its former host. Both had their markers, and they acknowledged a position for the second time.

## Cause

The election voided v2's old marker, but v1's folder kept its proof and never heard of that. [The first answer](../which-disks-count.md) was to call that folder an old disk, since the pair cannot be told from two voters that were simply restarted.

## Fix

That is true at the last step, so the election itself must not happen. A folder now stores its host, and knows that it has *strayed* if it starts elsewhere with no marker, until it is proved. If the replaced voters and the strayed ones are a majority, the election waits for the first folders, or for a vouch, which begins an epoch (`FormerHostsCouldGoOn`).

## What else was weighed

| Option | Why not |
| --- | --- |
| Never do without an emptied voter | One lost disk and a power cut would need an operator. |
| Give every marker a lease | Two voters that were stopped for 30 s would wait for the third. |
| Tie markers to the mount after such an election | The marker that matters was left before it, and a former host may keep its mount. |

## Cost and limits

A lost disk needs a vouch if, in the same outage, another voter of three has changed hosts. A container that gets a new host name counts as that.

A host is known by its machine ID, its name, `runtime_dir` and `data`. A move between clones that share all four is not seen, nor is one at a folder's first start on this release. The sequence above is still possible there.

## Test

`TestNoElectionLeavesAMajorityOfProofsStanding` failed without the fix. The model no longer takes a returning folder for an old disk, and finds the loss with `-without strayed-folders`. With that rule, three voters showed no violation in 59.6 million states of `-former-hosts -terms 2 -entries 3 -boots 4`, 13.3 million with `-copies` and three boots, and 17.2 million of `-copies -snapshots -terms 3 -entries 3 -boots 2`.

The first script now stops at the write after the stand-in's start, which is refused. A copy that then brings the true v1 back, and goes on, gets no position twice.
