# A former host applied an entry that had been overridden

Seed 701,329 of `TestSeeds` found it.

## How it showed

A leader with an uncommitted tail moved to another host, where the next leader replaced that tail. It then came back on its former host with the old tail, applied it, and gave another record for a position.

## Cause

Its marker matched, so it believed the commit index of a heartbeat. That rested on what the other host had acknowledged, and came before the pulse which said that the marker was void.

## Fix

A leader sends no heartbeat to a start that its log has voided. Every other message with a commit index also names the entry before it.

## Test

`TestAFormerHostCommitsNoOverriddenEntry`.
