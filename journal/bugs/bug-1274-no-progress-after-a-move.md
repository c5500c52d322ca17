# Bug 1274: a moved watch stream gets no requested progress (partly open)

- **Found by** a model tester, in a record of random faults.
- **Symptom.** In a cluster without writes, a stream that a member had moved got no response to `RequestProgress` until the next write.
- **Cause.** clientv3 resumes at the revision after its progress or event. Like etcd, the member dropped each request while a watch started above the current revision.
- **Fix.** Progress at the revision just before a start is harmless if the client resumes after it, as clientv3 does from 3.5.8. A member and the proxy now send it to clientv3 3.7 and later.
  A member also sends it to earlier releases, if that revision does not change the watch's range. A member that forwards a call passes on which of the two its client is.
- **Open.** clientv3 3.5.7 and 3.5.8 send the same version, and 3.5.7 can also send that of 3.6 ([bug 2351](bug-2351-forwarded-client-version.md)). If the latest revision matches the watch, the first would resume at that event, which is [bug 130](bug-130-watch-resumption.md) for every new watch from the next revision.
  That wrong answer is worse than the silence, so releases before 3.7 still get etcd's behavior there. So do they through a restarted proxy, and on a member that lagged when they resumed. A member of 0.5.0 that forwards a stream hides its release.
- **Left to try.** Let a member accept a check of a revision that it applies after the watch's creation, and pass that check to a proxy. Neither helps after the watch's own event.
- **Regressions.** The first fix caused [bug 2350](bug-2350-progress-before-idle-record.md) and bug 2351.
- **Tests.** `clients.TestRebalancedStreamGetsRequestedProgress` fails without the fix. `watch.TestProgressPrecedesAStartOnlyIfTheClientCannotResumeAtAnEarlierEvent` has the rule, and
  `TestClient35GetsProgressAfterAMoveThatFollowsItsEvent` is an expected failure. The model test of package `watch` requires a response in exactly those cases: `TestProgressBeforeAStartMatchesTheModel`.
