# A page of gateways outgrew the link, and nobody could join

**Found** by a black-box test by a model that had not written the code.

**How it showed.** After 4,096 gateways had each changed keys 62 times, a validator with a new disk never rejoined.

**Cause.** A page holds every key that its gateways have had, up to 32 MiB, and went as one message. The link closes at any message over 8 MiB.

**Fix.** A page is fetched in parts of about 1 MiB, and each part must fit the checkpoint by itself. Release 0.3.0 neither asks for parts nor gives them, so it still gets and gives whole pages. Raising the limit was weighed. A message of 32 MiB would hold the bulk lane, and with it the entries, for seconds on a slow link.

**Cost.** A round trip for each part. A page over 8 MiB needs both ends upgraded.

**Test.** `TestAPageOfManyKeysComesInSmallMessages` covers a page at the limit, a change between two parts, and an answer from the earlier release.
