# The alert for certificates ignored the end of their CA

A model that had not written the code found it, on 0.6.0.

## How it showed

The CA ended in a day, and the certificates that it had signed in two years. The metric gave 730 days, so nothing warned before validators could no longer link.

## Cause

`pki.Expiries` read only the validator's own certificate.

## Fix

The peer certificate expires when its last path to a CA of the bundle does, and a path ends with its earliest certificate. Taking the earliest CA of the bundle instead would raise a false alert while a CA is being replaced. Cutting a renewed certificate's life to its CA's would miss certificates that another tool has issued.

The client certificate still goes by its own date, since only clients know which CA they trust. Where the cluster's CA signed it, the peer certificate's alert covers it.

## Test

`TestACertificateExpiresWithItsCA`.

## Cost

None.
