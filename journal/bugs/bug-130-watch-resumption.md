# Bug 130: watches repeat an event, or end as compacted without need (partly open)

Both come from the project's own documents, and etcd has both. [Resuming idle watches](../idle-watches.md) has the design and the proofs.

- **Compacted.** An idle watch resumes at an old revision when its member or proxy dies. The members now share idle records, from which it continues.
  `clients.TestIdleWatchesResumeSilentlyAfterACompaction` fails without them in all seven cases. They also save them after each compaction, without which `clients.TestIdleWatchesResumeAfterAKillOfAllMembers` fails.
  That file is synced, so it outlasts a power loss: `clients.TestIdleWatchesResumeAfterAPowerLossOfAllMembers` and `vfs.TestReplaceFileInStepsIsDurable`.
  A compaction whose records no member has received or saved still gives etcd's answer.
- **Repeated event.** clientv3 up to 3.5.7 resumes at the revision of requested progress, not after it. That request equals the one of a new watch from that revision, which must get the event. Progress cannot be withheld at an event's revision, because kube-apiserver's consistent lists wait for it. Nor can it name the next revision, whose events the program would then take for delivered.
  That leaves progress at a revision without a change, which the commit "Prototype empty revisions for clientv3's resumption" adds whenever a watch has an event at the current one.
  kube-apiserver requests progress for its consistent lists, so reads then raise the revision, and etcd's validator rejected the history of its Kubernetes traffic as not linearizable (one run). No header tells 3.5.7 from 3.5.8, so all of 3.5 would pay. It was removed.
  `clients.TestClient357RepeatsNoEventAfterRequestedProgress` is expected to fail. The proxy hides a member's kill: `clients.TestClient357ThroughTheProxyRepeatsNoEventAfterAKillOfItsMember`.

## Why no fix is left

The repeated event needs a watch that has received the event of the latest revision R, and then requests progress. The kill follows the response directly, so no later response helps. A fix can change three things:

| What | Result |
|---|---|
| The response | At R or below, clientv3 3.5.7 resumes at or before the event. Above R, it claims events that do not exist yet. Without one, a consistent list of kube-apiserver waits for ever in an idle cluster. |
| The history | An empty revision was built, and failed etcd's validator. |
| The answer to the resumption | Its request has the bytes of a new watch from R. Omitting R loses an event for that one. |

The end as compacted is no wrong answer: the client asks for a revision that has been compacted, and gets the error that the guarantees name. A server can omit it only with an idle record.
No member can write one for a disconnected client, because it does not know that range. To answer for every range, it would have to keep the deletions that the compaction is meant to free.
