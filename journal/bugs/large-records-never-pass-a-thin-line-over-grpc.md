# Over gRPC, a very large write or record never passed a thin line

Found by reading the code, after the same had been mended for HTTP.

## How it showed

With a line on which the largest record takes longer than `Config.Timeout`, every attempt at its write timed out, for ever.

## Cause

A large write gets more time if its validator answers another request meanwhile. Over gRPC that request waited behind the upload, on the same connection. An answer got no more time while it arrived, since gRPC shows only whole messages.

## Fix

While a lone large write is under way, that other request takes a spare connection. The transport counts the bytes that arrive, and gives more time to each tail, and to each read or lookup whose answer has begun.

## Test

`TestTheLargestRecordPassesAThinLineOverGRPC`, with both kinds of write and all four kinds of read. Without the fix it fails at its first write.

## What else was weighed

Giving more time to every call on a busy connection would keep one waiting that the validator never answers.

## Cost

A slow upload opens a second connection for a minute. A tail that shares its connection with other traffic stays with a quiet validator while that traffic lasts.
