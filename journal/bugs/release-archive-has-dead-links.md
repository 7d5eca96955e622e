# The release archive had dead links

A model that used 0.6.0 from its archive counted 70. The archive lacked the examples, the TypeScript client, the journal and the scripts of the known issues.

## Fix

The archive holds every tracked file, which adds about 5 MB. A list of folders would go stale again, and links to a web site would not work offline.

## Why it needs no test

It has one, but in a shell script: `scripts/test-install`, which CI runs, follows the manual's links in an unpacked archive.
