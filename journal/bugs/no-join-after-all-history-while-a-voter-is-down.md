# After a restore of all history, nobody could join while a voter was down

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A new validator stayed `joining` beside a healthy majority, and did not say why.

**Cause.** The fix for [a lost oldest file](lost-oldest-file-becomes-a-trim.md) made a joiner hear every voter before it started past the trim point. Such a restore leaves every log so.

**Fix.** In a log that has been restored or recovered, it is enough that a majority of the voters start there, and none in reach earlier. A joiner that waits says so. Having the restore set a trim point would not help clusters that are already restored.

**Cost.** In such a log, a loss of the same first files on a majority can spread while the other voters are away.

**Test.** `TestARestoredLogThatStartsLateTakesAJoinerWhileAVoterIsDown` fails without it. The first script passes in both forms.
