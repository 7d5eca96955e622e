# kafka-go never crossed a gap in a slow archive

Found by a black-box test by a model that had not written the code.

## How it showed

A partition's only record followed 40 archived objects of another's, and a download took 150 ms. kafka-go with no group got nothing in 60 s, logged 160 errors, and had the same objects downloaded again and again.

## Cause

A fetch answered after 100 ms of searching, even with nothing. kafka-go gets no markers, so only its connection knew how far the search had come. It takes an empty answer that comes before its deadline for a broken one, and connects again.

## Fix

For a client that gets no markers, a search that has found nothing goes on until the fetch's deadline. A slow download can still outlast the client's patience, so the port also remembers how far up to 1,024 such searches have come, and a new connection goes on from there.

An end that equals the client's offset would also have kept the connection. But it would tell a job that it had read everything.

## Test

`TestAClientThatGetsNoMarkersCrossesASlowArchiveThatHasNothingForIt` fails without either half.
