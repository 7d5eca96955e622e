# A dead static Kafka member's join fenced its successor

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

A coordinator died. Within five seconds a member with a `group.instance.id` started, died and started again. The live process got `FENCED_INSTANCE_ID`, and exited.

## Cause

Both joins waited for the old leases to run out, and then went on in any order. The one that was handled last replaced the other.

## Fix

A static member is replaced only by a join that arrived after its own.

## Test

`TestAJoinThatHasWaitedLongerReplacesNoSuccessor`, and the script of this name.

## Cost

None.
