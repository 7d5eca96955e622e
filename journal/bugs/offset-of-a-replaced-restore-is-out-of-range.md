# sarama found an offset of a replaced restore out of range

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

A restore takes writes, and sarama stores an offset of them. Another restore of the same backup replaces it. In half of such pairs sarama says "out of range", and not that the offset is undone. It gets no record, but a program may answer that error by skipping.

sarama compares its offset with the latest before it fetches. Two restores of one backup know nothing of each other, so their offsets lay in a random order. These fixes were at first rejected:

| Option | Why not |
| --- | --- |
| A latest offset above all others | A client that starts at the end would pass over every record, and no job would reach it. |
| Offsets that rise with the time of the restore | Two restores soon after each other would share offsets, so an undone one would be taken in silence. |

## Fix

The second was wrong to reject, since offsets can rise faster than any log grows. [A dated epoch's offsets follow from its date](../epochs-in-order.md#kafkas-offsets).

## Test

`TestALaterEpochsOffsetsLieAboveAllEarlierOnesAndAreExactAsDoubles`, and the script of this name.
