# Bug 130: watches repeat an event, or end as compacted without need (open)

Both come from the project's own documents, and etcd has both. No fix was built.

- **Repeated event.** clientv3 up to 3.5.7 resumes at the revision of requested progress, not after it. That request equals the one of a new watch from that revision, which must get the event. Progress cannot be withheld at an event's revision, because kube-apiserver's consistent lists wait for it. Nor can it name the next revision, whose events the program would then take for delivered.
- **Compacted.** An idle watch resumes at an old revision when its member dies. A history in which its key was created and deleted before the compaction leaves the same store as one in which it was not, so the next member must report `compacted`. A record of compacted deletions would not help: the request equals that of a new watch from a compacted revision, for which clients expect the error. Periodic progress that clientv3 did not request would narrow this, but applications would receive it. `progress_notify` or the proxy does the same on request.

`clients.TestClient357RepeatsNoEventAfterRequestedProgress` and `server.TestIdleWatchResumesAfterACompaction` are expected to fail.
