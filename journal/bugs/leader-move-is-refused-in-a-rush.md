# In a rush, a move of the leader was refused

**Found** by `TestCommandsPassInARush`, which failed now and then, and was made to repeat the command.

**How it showed.** `weir leader move` said that no such voter is current and healthy, of one that was a moment later.

**Cause.** The leader judged the voter in one instant. In a rush any voter is behind for moments, as when its ID index is full.

**Fix.** If the voter is in reach, the leader waits up to 5 s for it to be able to lead, and only then answers.

**Cost.** A move to a voter that stays unfit is rejected after 5 s, and not at once.

**Test.** `TestAMoveWaitsForASuccessorThatIsBehindForAMoment`, in the simulation, failed without the fix. The first test no longer repeats the command.
