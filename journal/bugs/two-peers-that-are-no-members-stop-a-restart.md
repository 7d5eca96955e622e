# Two peers that are no members stop a restart (open)

It is what remains of [a bug](peer-that-never-joined-stops-a-restart.md) that a black-box test found, by a model that had not written the code.

## How it showed

Every configuration listed two validators that had never joined. After a power cut, every voter came back with its disk intact, and none was elected.

## Why no fix is safe

The three voters read the same as they would if both had joined, a write had committed, and two of the three had gone back to snapshots. Going on would lose that write, as `TestFoldersThatSawTwoPeersBeforeTheyJoinedWaitForThose` shows.

## Test

`test/known/bugs/two-peers-that-are-no-members-stop-a-restart.py` shows it.
