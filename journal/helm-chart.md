# The Helm chart

## Problem

A StatefulSet changes its pods, and not the membership. Public charts close that gap with shell scripts and `etcdctl`, which the image lacks. Their growth from one pod [deadlocked](etcd-habits.md#growth-from-one-member).

## Who changes the membership

| Option (only the last was built) | Objection |
|---|---|
| The replica count in the pod's flags | Scaling replaces every pod, and a surplus pod does not learn that it is one |
| The count in a ConfigMap, and a `preStop` hook | The kubelet updates the file up to a minute after it stops the pod |
| Remove each stopping member, and add it at its start | A rollout copies all data, and a stop of all pods leaves one voter |
| A Job before each Helm upgrade | `kubectl scale` from three to one loses the quorum |
| An operator | Another program, and rights on the whole cluster |
| **Each pod reads its StatefulSet's scale** | Needs two permissions. Without the API, only scaling stops. |

`internal/app/statefulset` has the invariants. An empty pod starts the server with every pod as a founder, and adds itself meanwhile if a cluster answers. One start therefore serves
the installation, growth and a lost volume, and no flag says which it is. `whenScaled: Delete` would delete all data at a count of 0, so a removed member empties its own volume.

The marker is in the pod's memory volume, because a host path needs privileges. Every new pod is thus an unverified disk, which a verified majority promotes.
A durable host record would make a reinstalled release wait for the pods of the former one.

## An empty first pod

A testing model lost the first of three volumes and scaled to one pod, which then served an empty cluster. The first fix founded none while a claim beyond the count was older than the first pod's.
That missed a volume that is emptied under the same claim, and claims without the selector's labels.

Now any claim beyond the count blocks, unless it is pending and names no volume or data source, and claims are found by name. An installation that is scaled down because its last pods found no node still starts if its storage class binds at the first use.
With immediate binding, the operator deletes the claims that the log names. A ConfigMap tells the loss of all volumes from an installation ([bug 1502](bugs/bug-1502-emptied-only-volume.md)).

## Tests

No container engine was available. `test/kubernetes` installs the chart with Helm into a namespace with the restricted Pod Security Standard. The real StatefulSet and disruption controllers
create and delete the pods. The test runs each as a process with the pod's user, a token of its service account and a new address. Kubernetes 1.34.3 was the newest in conda-forge.

One run on a busy machine, with a put every 20 ms to the ready pods and a few thousand keys. No put failed. The times include `minReadySeconds` of 5 s.

| Change | Duration | Longest put |
|---|---|---|
| 1 to 3 pods | 11 s | 66 ms |
| 3 to 5 | 11 s | 17 ms |
| 5 to 3, and 3 to 1 | 1 s or less | 7 ms |
| 1 to 5, on the volumes of removed members | 9 s | 60 ms |
| A rollout of three with TLS and auth | 32 s | 40 ms |
| An eviction that loses its volume | 10 s | 26 ms |
