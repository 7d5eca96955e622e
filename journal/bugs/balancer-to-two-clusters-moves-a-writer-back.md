# One balancer that led to two clusters moved a writer back

A model that had not written the code noted it as a lead.

A log was restored at a new site, and the old site came back. An outbox's one address was a balancer that fell back to the old site. While the new one was down, the outbox went back to epoch 1, and sent its transfers to the old log.

## Cause

A writer went back once every address showed its own epoch to be gone. Behind one address, an outage looks just like a restore that was given up.

## Fix

[Epochs have an order](../epochs-in-order.md), and no writer goes back. Giving up a restore begins a new epoch.

## Test

`TestWhichEpochsMoveAWriter`, the conformance case "a writer follows a restore that is given up", and the script of this name.
