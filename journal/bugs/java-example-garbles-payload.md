# The Java example committed a garbled payload

Found by a black-box test by a model that had not written the code.

## How it showed

With no locale, "Müller" committed with U+FFFD in it, and two references became one.

## Cause

The JVM decodes arguments by the locale.

## Fix

The example refuses text beyond ASCII unless it was read as UTF-8 with no U+FFFD.

## Test

`TestOtherLanguagesWriteThroughTheOutbox`.

## What else was weighed or tried

Java gives no way to the arguments' bytes.

## Cost

None.
