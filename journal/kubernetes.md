# Kubernetes manifests

No cluster was at hand, so these choices follow from Kubernetes' documentation and source. `test/kubernetes` runs the manifests' steps as processes, in about 12 s.

| Choice | Rejected | Why |
| --- | --- | --- |
| One StatefulSet, with one pod to a zone | One for each zone | Three would all update at once, since a disruption budget limits only evictions. |
| Readiness is `/sparez`, and the service publishes unready pods. | `/readyz` | It passes while a validator is far behind, so an update would stop the next too soon. |
| The marker is in the node's `/dev/shm`. | An `emptyDir`, or the node's `/run/weir` | The first dies with the pod. The kubelet makes the second for root alone. Without the mount, the test's writes stop when a pod is replaced while a zone is down. |
| Each pod mounts all three secrets. | A `subPath` for its own | That never gets renewed certificates. |

We feared that a marker left on a former node could match a snapshot from the move, and at first asked for local disks. It does match, but [the log voids it](proved-disks.md), as `TestAFormerHostsMarkerErasesNoWrite` shows on real processes.
