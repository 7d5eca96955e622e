# A cut inside a far region still stalled a rush, for 5 to 18 s

Found by a black-box test by a model that had not written the code, as what remained of [an earlier bug](cut-link-inside-a-far-region-stalls-a-rush.md).

## How it showed

With every running voter needed, a far follower lost its links to its two neighbours. Commits fell from 6,000 a second to under 300, for 5 to 18 s.

## Cause

The leader inferred a cut link from entries that came late. That may be a moment's stall, so each possible head of the region had to fail three times before a follower was fed from outside.

## Fix

Pulses already name the voters with which their sender has no link, for the status. The leader now routes no entry over such a link, and prefers a head that reaches its whole region. Commits are back within about 2 s. Blame still covers a link that is only slow, and followers of an earlier release.

## Cost

A follower that hears nothing for 400 ms gets its copies from farther away until it does.

## Tests

`TestALinkThatPulsesCallCutNeedsNoTrial` failed without the fix. The script of this name shows it on real processes.
