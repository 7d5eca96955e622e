# A range over HTTP returned the same empty page for ever

Found by a black-box test by a model that had not written the code.

## How it showed

Two matches were followed by an undated record. With no `undated`, every request got 200, no records and the same cursor.

## Cause

The reader took its scan back with an error, but the handler's flag already said that the page had records. So the error only shortened the page, to nothing. A removed token or a new epoch did the same, and `weir read` took that for the log's end.

## Fix

The handler goes by the page's length. `weir read` fails at an empty page that is not the end.

## Test

`TestAPageWhoseRecordsAreTakenBackFails`. The script is `test/known/fixed/range-over-http-never-advances.py`.

## Cost

None.
