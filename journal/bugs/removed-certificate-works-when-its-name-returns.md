# A removed certificate worked again once its name returned

It was found by a black-box test by a model that had not written the code.

## How it showed

v3 was removed, got a new key, and was added again. While it was down, a process with the old certificate copied the log and got its vote.

## Cause

A removal voided a name, and only while the roster lacked it.

## Fix

A returning name is believed only from the process at its listed address, which makes its links anew in case it was renewed meanwhile. At level 5 its joining records the date of its certificate, and every earlier one is void from then on, also after a restore. A date, unlike a fingerprint, lets renewals work as before.

## What remains

A name that returns with its old certificate, or below level 5, voids nothing.

## Test

`TestANameThatReturnsVoidsItsOlderCertificates`, `TestANameReturnsOnlyAtItsListedAddress` and `test/known/fixed/removed-certificate-works-when-its-name-returns.py`.

## Cost

A name cannot return at an address that its peers cannot dial. The state has one more field for such a member.
