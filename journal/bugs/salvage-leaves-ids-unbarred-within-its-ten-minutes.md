# A salvage left IDs within its ten minutes unbarred

It was found by a black-box test by a model that had not written the code.

## How it showed

Lost IDs were dated from 8 to 18 minutes ahead. None was barred, and one of 520 s committed twice.

## Cause

An interval of times that passed the limit was left out whole.

## Fix

It is barred up to the limit.

## Test

The script, which showed the bug before the fix.

## Cost

Every UUIDv7 dated up to ten minutes after such a salvage is `too_old`.
