# A new consumer skipped the archive in an upgrade

It was found by a black-box test by a model that had not written the code.

## How it showed

At level 4, a new consumer and a new Kafka group began at the trim point, and nothing said so.

## Cause

That level's rule for a consumer's start cannot change, and only resumes were checked against the new one.

## Fix

Such an add is refused until it gives `--from`. A group's first claim names the archive's start as its own position, which level 4 accepts.

## Test

`TestANewConsumerLeavesNoArchiveOutAtLevel4`. The script is `test/known/fixed/new-consumer-skips-the-archive-in-an-upgrade.py`.

## What was tried

Filling in `--from` was considered, but a repeat of the command would then differ from what its ticket was given for.

## Cost

One more flag during an upgrade.
