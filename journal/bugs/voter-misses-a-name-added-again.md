# A voter that died as a name came back joined no later majority

**Found** by a black-box test by a model that had not written the code, as what was left of [an earlier bug](readded-name-blocks-election.md).

**How it showed.** v3 had been removed. v2 died between the ticket and the commit of the command that added v3 again. Later v1 died and v2 returned. v2 and v3 were a majority, and elected nobody.

**Cause.** v2 still took v3's certificate for void. The leader had checked that every voter was current, but only when it gave the ticket.

**Fix.** A name that is listed again stays among the removed names until it has joined. The leader makes it a learner only once every voter has said that it has applied and saved the addition (`leader/returns.go`). So no majority needs a name that one of its voters ignores.

**Mixed versions.** Every release ignores a removed name only while its roster lacks it, so an earlier one reads such a checkpoint rightly. A leader of 0.3.0 lets it in as before. A replay of an old log differs in that list alone, and only while such a name has yet to join.

**The first version** held back the promotion instead. A black-box test by a model that had not written it found that a replica then stayed among the removed names for ever, and got no vote after the leader died. `TestAReplicaUnderANameThatIsBackCanReplaceADeadLeader` fails on that version.

**Cost.** While that voter is away, the name does not join. The same holds if the leader dies before it has joined, since its successor has not heard the dead one. The operator starts that voter or removes it.

**Tests.** `TestANameThatIsBackVotesOnlyOnceEveryVoterHasStoredThat` fails without the wait. In the first script v3 now gets no vote while v2 is down, v4's removal waits, and the voters that are left when v1 dies commit.
