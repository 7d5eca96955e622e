# A snapshot answered a final 404 for a paid transfer

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With the cluster down, an outbox on a snapshot answered 404 to `GET` and `DELETE` of a reference that had committed.

**Cause:** It held back that answer only if a file's birth time had changed, and a snapshot keeps those.

**Fix:** Every start answers `forgot` for unknown references until the log has been asked. For its first two seconds it waits for that, so a healthy restart shows no 503. A snapshot in an outage can still cancel a waiting transfer that its original sent: it cannot be told from a restart, after which cancelling is promised.

**Test:** `TestNoStartCallsAReferenceUnknownUntilTheLogHasVouchedForIt` failed without it.

**Cost:** After a restart in an outage, an unknown reference gets 503 in place of 404.

## Its test today

`TestAnOutboxThatDoesNotKnowATransferAnswersAsTheLogDoes` demands `unconfirmed` for a paid reference that the folder lacks, while the log is down.
