# Bug 130: watches repeat an event, or end as compacted without need (partly open)

Both come from the project's own documents, and etcd has both. [Resuming idle watches](../idle-watches.md) has the design and the proofs.

- **Compacted.** An idle watch resumes at an old revision when its member or proxy dies. The members now share idle records, from which it continues.
  `clients.TestIdleWatchesResumeSilentlyAfterACompaction` fails without them in all seven cases. They also save them after each compaction, without which `clients.TestIdleWatchesResumeAfterAKillOfAllMembers` fails.
  That file is synced, so it outlasts a power loss: `clients.TestIdleWatchesResumeAfterAPowerLossOfAllMembers` and `vfs.TestReplaceFileInStepsIsDurable`.
  A compaction whose records no member has received or saved still gives etcd's answer.
- **Repeated event.** clientv3 up to 3.5.7 resumes at the revision of requested progress, not after it. That request equals the one of a new watch from that revision, which must get the event. Progress cannot be withheld at an event's revision, because programs wait for it (see the attempt below). Nor can it name the next revision, whose events the program would then take for delivered.
  That leaves progress at a revision without a change, which the commit "Prototype empty revisions for clientv3's resumption" adds whenever a watch has an event at the current one.
  kube-apiserver requests progress for its consistent lists, so reads then raise the revision, and etcd's validator rejected the history of its Kubernetes traffic as not linearizable (one run). No header tells 3.5.7 from 3.5.8, so all of 3.5 would pay. It was removed.
  `clients.TestClient357RepeatsNoEventAfterRequestedProgress` is expected to fail. The proxy hides a member's kill: `clients.TestClient357ThroughTheProxyRepeatsNoEventAfterAKillOfItsMember`.

## Attempt: no progress for a watch with an event at that revision

A model reviewed the proof below and found a gap. It claimed that kube-apiserver would wait for ever without progress, but a watch that has received the event of revision R has already advanced that cache to R. The claim is withdrawn.

Another model then built the fix that this suggests, in 7 lines of `Stream.respondToProgress`. For a direct clientv3 before 3.7, each watch got its own progress response, except one whose last event had that revision.

| Case, one member | Unchanged | Attempt |
|---|---|---|
| 3.5.7 requests progress after an event without waiting for it, and the member is killed 1 s later | Repeats the event, 3 of 3 runs | No repetition, 3 of 3 |
| 3.5.7 waits for that progress, without any fault | Answered | No answer in 60 s, one run |
| The newest 3.5, which does not have the bug, does the same | Answered | No answer in 60 s, one run (`clients.TestLaterClientRepeatsNoEventAfterRequestedProgress`) |

So it removes the repetition, but breaks the documented rule that a progress request is answered. A program that awaits the answer hangs in plain use until the next write that its watch does not match.
No header excludes 3.5.8 and later. That is worse than one repeated event after a kill, so it was not kept, and is not committed. kube-apiserver was not run with it.

## Why no fix is left

The repeated event needs a watch that has received the event of the latest revision R, and then requests progress. The kill follows the response directly, so no later response helps. A fix can change three things:

| What | Result |
|---|---|
| The response | At R or below, clientv3 3.5.7 resumes at or before the event. Above R, it claims events that do not exist yet. Without one, a program that waits for the answer hangs in an idle cluster (the attempt above). |
| The history | An empty revision was built, and failed etcd's validator. |
| The answer to the resumption | Its request has the bytes of a new watch from R. Omitting R loses an event for that one. |

The end as compacted is no wrong answer: the client asks for a revision that has been compacted, and gets the error that the guarantees name. A server can omit it only with an idle record.
No member can write one for a disconnected client, because it does not know that range. To answer for every range, it would have to keep the deletions that the compaction is meant to free.
