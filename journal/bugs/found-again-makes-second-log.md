# `weir found`, run again, founded a second log

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A founder lost its disk and started empty. `weir found` made it the leader of a new log beside the live one, with the same CA and token.

**Cause.** The command went to the first name, though the profile named a log and other endpoints held it. The founder checks only the peers in its own file.

**Fix.** The command goes to a validator that holds a log, if any does, where it changes nothing. If the profile names a log that none holds, it refuses.

**Cost.** To found anew with an old profile, the operator must take `log_id` out of it. A program that posts `found` itself gets only the founder's own check.

**Test.** `TestNoSecondLogIsFoundedWhileTheProfileNamesOne`. The first script passes in both its cases.
