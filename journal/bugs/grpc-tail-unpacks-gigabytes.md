# A tail over gRPC unpacked gigabytes at once

Found by a black-box test by a model that had not written the code.

## How it showed

After 5,000 records of 250,000 spaces, `weir tail --grpc` took 1,247 MiB. Under a limit of 768 MiB it crashed at each start.

## Cause

A page of packed batches was bounded only by their stored bytes.

## Fix

A validator ends the page before it would unpack to over 4 MiB. The client also unpacks a larger page, as 0.5.0 sends, in parts of that size.

## Test

`TestRecordsThatCompressWellComeInSmallPagesOverGRPC`, which checks each side alone. The script is `test/known/fixed/grpc-tail-unpacks-gigabytes.py`.

## Cost

Records that compress over four times come in more messages. That was not measured.
