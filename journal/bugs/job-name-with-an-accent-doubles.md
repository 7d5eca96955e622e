# A job's name with an accent could be two jobs

Found by a black-box test by a model that had not written the code.

## How it showed

`löhne-januar` was given once with `ö` as one character and once as two. Each line was written twice.

## Cause

Names are hashed as bytes, and the check for invisible characters passed combining marks and variation selectors.

## Fix

A name that is not in NFC, or has a variation selector, is refused. `--exact-name` finishes a job that was begun under one.

## Test

`TestANameThatOnlyLooksTheSameIsNoSecondJob`. The script is `test/known/fixed/job-name-with-an-accent-doubles.py`.

## What else was weighed or tried

Normalizing the name, or refusing it with no way round, would double a job that is under way.

## Cost

A script with such a name needs the flag.
