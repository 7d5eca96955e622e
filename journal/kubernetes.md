# Kubernetes manifests

No cluster was at hand, so these choices follow from Kubernetes' documentation and source. `test/kubernetes` runs the manifests' steps as processes, in about 12 s.

| Choice | Rejected | Why |
| --- | --- | --- |
| One StatefulSet, with one pod to a zone | One for each zone | Three would all update at once, since a disruption budget limits only evictions. |
| Readiness is `/sparez`, and the service publishes unready pods. | `/readyz` | It passes while a validator is far behind, so an update would stop the next too soon. |
| The marker is in the node's `/dev/shm`. | An `emptyDir`, or the node's `/run/weir` | The first dies with the pod. The kubelet makes the second for root alone. Without the mount, the test's writes stop when a pod is replaced while a zone is down. |
| Each pod mounts all three secrets. | A `subPath` for its own | That never gets renewed certificates. |

One risk is reasoned, and not reproduced. A volume that moves to another node leaves its marker behind. If it then goes back to a snapshot from the moment of the move, and to the first node, that marker matches an old disk. So the manifest asks for local disks, or else an `emptyDir`.
