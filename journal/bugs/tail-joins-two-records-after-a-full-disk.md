# A restarted tail appended to half a line

Found by a black-box test by a model that had not written the code.

## How it showed

`weir tail --consumer --raw >> FILE` filled its disk in the middle of a record. After a restart the file had the line `pay 1163.50 to shop-0pay 1163.50 to shop-0163`, and no line for that payment.

## Cause

A write that failed half-way was left as it was, and no run looked at the file's end. A kill or a power cut can leave the same.

## Fix

A write that fails is cut off again, also by `weir read`. Before each write, a tail looks at the file's last byte. It removes an unfinished line only if that is surely a torn record: JSON that begins as a record and does not parse, or the start of a record that follows one of its consumer's saved cursors, and so comes again. Any other gets a line break, and a notice.

## What else was weighed or tried

To cut every unfinished line would delete a whole record whose line break an editor had dropped, or another program's text. To end every one would leave `pay 11` to pass for a payment. To refuse would keep a worker down after each power cut. A size that is a multiple of 4,096 hints at a tear, but proves nothing.

## Cost

Three more system calls for each write of up to 64 KiB, and the two of the lock. Without `--json`, half a record stays as a line of its own if the tail has no consumer, or a worker elsewhere has passed that record meanwhile. Looking at the end needs Linux, and the right to read the file.

## Where else it was looked for

`weir write --json` prints results that a repeat prints again, and its exit code tells of the failure.

## Test

`TestAWriteThatFindsNoRoomLeavesNoHalfLine` and `TestOnlyHalfOfARecordIsCutFromAFilesEnd`.
