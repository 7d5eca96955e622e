# A Kafka member was stopped for another client's topic

Found by a model that had not written the code, as it ran the tests with their processes paused now and then.

## How it showed

`TestAGroupUsesItsConsumersShardsAndFencesWhoeverIsNoMember` failed after a pause of 0.36 s. Its member named the right topic, and got `GROUP_AUTHORIZATION_FAILED`. Many clients take that error as final.

## Cause

The first client to ask opens a group with its own topic, offsets and token. Clients that come meanwhile wait for that attempt, and all got its failure. The test's earlier client, which named a wrong topic, was still trying again. After the pause both joined at once, and the wrong one came first.

## Fix

| Option | Verdict |
| --- | --- |
| Close the earlier client in the test | It hides a fault that any stray client can cause. |
| Let each waiting client open the group in turn, within its request | That wait has no bound of its own. |
| **Tell only the opener that the group may not read** | Chosen. The others get `COORDINATOR_LOAD_IN_PROGRESS`, and are judged by their own request when they come back. |

Commits of clients that pick their own partitions go through the same function. Every other failure of an opening already had the client try again.

## Test

`TestAMemberIsNotStoppedForAnotherClientsTopic` fails every time without the fix. The test that showed it is unchanged.

## Cost

If several members join a stopped group at the same moment, all but one hear of that a try later.
