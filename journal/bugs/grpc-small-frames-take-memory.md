# gRPC frames of one byte took 48 times what they were charged

Found by a black-box test by a model that had not written the code.

## How it showed

With no credential, eight unfinished requests of 4 MB, sent in frames of one byte, took 1.6 GB.

## Cause

The meter charged only a frame's data. The transport keeps a buffer for each frame until its message has been taken. That buffer also holds the padding, and above 1 KiB it comes from a pool of 4 and 16 KiB.

## Fix

Each frame is charged its whole buffer and 128 bytes, as it begins (`grpcapi/frames.go`). The charge ends when the handler takes the last message that has a part in the frame.

## Test

`TestAFrameIsChargedWhatTheTransportKeepsForIt` failed without the fix. `TestBufferSizesAreThoseOfTheTransportsPool` fails if a later gRPC changes its pool.

## What else was weighed

A first version charged 96 bytes and kept a note of every frame, and the eight requests still took 230 MiB. Refusing small frames would break clients that keep to the protocol. Freeing the overhead in proportion to the data taken would let one large, clean message pay for many tiny frames behind it.

## Cost

Messages of a few KB count for up to four times their size while the transport holds them, which is what they take.
