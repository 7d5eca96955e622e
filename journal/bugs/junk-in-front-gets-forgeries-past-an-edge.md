# Junk in front got forgeries past an edge

Found by a black-box test by a model that had not written the code.

## How it showed

With sixteen `{}` before each batch, the validators checked all 200,000 forgeries, against 3,584 without them.

## Cause

The edge sent the rest of a batch unless its sample held a forgery. But a sample of malformed, refused or replayed writes proves nothing.

## Fix

What follows a sample has the new field `doubted`. The validator checks such a request in pieces that grow only as signatures pass, and refuses the rest once 16 have failed. The script now gets 3,584 checks. An older validator ignores the field.

## What does not work

Steps of 16 at the edge would cost a genuine batch of duplicates hundreds of round trips. Steps that double are passed by more junk.

## Test

`TestADoubtedRequestIsCheckedOnlyUntilItProvesForged` and `TestWhatFollowsASampleIsStillDoubted` fail without it. The script is `test/known/fixed/junk-in-front-gets-forgeries-past-an-edge.py`.

## Cost

A genuine first batch from a forger's address takes up to nine turns at the checks.
