# A learner that had lost its oldest file was promoted

**Found** by the simulation, in seeds 3006025 and 3006769 at 558e042.

**How it showed.** A validator that was rejoining became a voter, and gave up that vote again two seconds later, to copy the log.

**Cause.** A validator asks to join only while no voter in its reach holds earlier records. One that had been cut off asked in its first pulse, before it had heard any. It was then promoted while a fetch from before the cut was still timing out.

**Fix.** The leader promotes no learner whose log starts after both its own and the trim point (`leader/members.go`).

**Cost.** None. Such a learner copies the log again by itself.

**Test.** `TestAMembersNextStep` has the case, and failed without the fix. Both seeds pass with the fix applied to that commit.
