# A resumed `weir dev --port 0` found its own port in use

**Found** by CI, in `TestWritesSurviveAKillAndASecondRun`. The third start ended with `cannot use port 15576: bind: address already in use`.

**Cause.** A resumed cluster keeps its peer ports, and picks its client ports anew. It reserved them one validator after another, so a port picked at random for one could be a peer port that it had yet to reserve. For three validators that is 9 chances in 5,384 for each resume.

The failed run kept no record of who held the port. Another test could also have picked it, but only in the milliseconds between two starts, which is far less likely.

**Fix.** The kept ports are reserved first. Reserving all peer ports first, for a new cluster too, was tried and dropped: a clash on `--port` could then be reported under another port's number.

**Test.** `TestAResumedClusterPicksNoneOfItsOwnPeerPorts` resumes 32 validators 49 times. Without the fix it failed five runs of five, with the same message. The fix costs nothing.
