# A restore asked nothing about a sole token that was not the founder's

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** `ops` had replaced `founder` before the backup, and `ops2` had replaced `ops` after it. The configuration had the hash of `ops2`, and the operator held that token. The restore asked nothing, and `ops` worked again.

**Cause:** If the backup had no `founder`, the configuration's founding token was taken to be older than the backup. It may as well be newer.

**Fix:** The guess is gone. A restore asks whenever the backup does not know the token at hand. The finder's script is now asked.

**Test:** `TestARestoreAsksAboutAnOnlyTokenThatIsNotTheFounders` failed without it.

**Cost:** An operator whose profile still holds a removed founding token must give `--keep-tokens`. `TestARestoreRevivesNoTokenAndNoKey` was such an operator. It now expects that question, and then restores with the current token and no flag.
