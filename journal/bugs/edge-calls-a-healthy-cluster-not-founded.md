# Through an edge, a healthy cluster read as not founded

Found by a black-box test by a model that had not written the code.

## How it showed

While one follower was empty and cut off, a third of an edge's questions went to it, and `weir status` said NOT FOUNDED.

## Cause

The edge's readers left a validator only after a broken request. Its writers knew better within 200 ms, and did not tell them.

## Fix

Each check of a writer has the readers probe that validator if they think otherwise, so they also return to it as soon as it is ready. While none is ready, one that holds the log comes before one that does not.

## Test

`TestQuestionsLeaveAValidatorThatHasNoLog` fails without it. The script is `test/known/fixed/edge-calls-a-healthy-cluster-not-founded.py`.

## Cost

A probe whenever a validator's health changes. While some of one name's addresses are down, each of them is probed several times a second.
