# A retired key could shut its gateway out in a rush

Found by a black-box test by a model that had not written the code.

## How it showed

The holder of a retired key sent 450 writes a second during a rush. The gateway's own writes, under its new key, got 24% to 31% in.

## Cause

Writes under a retired key are accepted, since a retry must get its position. They were held against the gateway's share, and charged to it.

## Fix

Each gateway has a second bucket at the gate, for all its retired keys.

## Test

`TestARetiredKeyCannotUseUpItsGatewaysShare`, which failed without the fix.

## What else was weighed

Charging such writes to nobody would give a leaked key the whole cluster. One bucket for all retired keys would let one of them hold up every other gateway's retries.

## Cost

A flood under a retired key takes one share of its own.
