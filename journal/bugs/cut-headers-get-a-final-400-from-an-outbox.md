# Headers that a half-close cut short got a final 400 from an outbox

It was a lead from reading the code.

## How it showed

A connection whose sending half was closed inside a header got 400. That ends a caller's repeats, although an earlier attempt may be paid.

## Cause

Go's server takes half a line for a bad header. The outbox held that answer back only after a stall.

## Fix

It holds the server's own 400 back after any failed read (`outbox/outboxhttp/limits.go`).

## Test

`TestHeadersThatStallGetNoFinalAnswer`.

## Cost

None.
