# A reader of the archive fetched its lists again for each object

A model that had not written the code found it, on 0.6.0.

## How it showed

Reading 253 small objects took 4.3 s, with 375 fetches of those, 195 of the manifest and 155 of lists.

## Cause

Each object starts a read ahead, and a late one fetches again what the reader has passed. Nobody then reads those objects to their end, so they stayed for a second or two and filled the cache. Manifests and lists may go at any time, so they were all that could make room.

## Fix

A read ahead pushes out no manifest or list that is in use, and a reader may push out at once what only reads ahead have wanted. The least recently used goes first, which is what was fetched too late. The same read now takes 0.2 to 0.6 s, with one fetch of the manifest and one of its list.

Keeping manifests and lists for a second, as objects are kept, would have held a search to 27 lists a second.

## Test

`TestReadsAheadPushOutNoManifestThatIsInUse`.

## Cost

In a full cache, one reader can push out what was fetched ahead for another. The bound on memory is the same.
