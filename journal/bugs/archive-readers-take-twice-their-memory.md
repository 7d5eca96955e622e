# Readers of the archive took twice their memory

It was found by a black-box test by a model that had not written the code.

## How it showed

Sixteen readers raised a validator's memory by 490 to 590 MiB, where the manual gave 256.

## Cause

The bound was on live objects, and the collector lets the heap double. Each encrypted download also took its memory twice, and only one was counted.

## Fix

A cache of 128 MiB was not enough, since the same readers still raised the memory by 300 to 360 MiB. An object is now decrypted in place, and the cache holds 108 MiB.

That first left too little for dropped objects that readers still use, and 26 runs of the script grew by 188 to 270 MiB. An object now counts for a quarter more than its size, and 10 runs grew by 145 to 189. A smaller cache did as well, but made searches of small objects wait for room.

## Test

The script, which demands the manual's 256 MiB.

## Cost

Four objects are in memory at once, and not twelve.
