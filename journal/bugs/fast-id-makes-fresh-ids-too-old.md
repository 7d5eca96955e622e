# One ID from a fast clock made new IDs too old

**Found** by a black-box test by a model that had not written the code.

**How it showed.** An ID was dated 25 s ahead, and the horizon passed it 9 s before that date. For those seconds every new ID of its gateway got `too_old`.

**Cause.** A sealed run was forgotten by the horizon's date plus the ten seconds of slack that are meant for the date of a commit.

**Fix.** That slack no longer applies to the horizon's date.

**Cost.** Such an ID is kept until a later merge.

**Test.** `TestNoLimitPassesTheHorizonsDate` fails without the change. In the first script all 33 new IDs commit.
