# Bug 1026: a write failed with `server stopped` while its member was removed (fixed)

- **Found by** `kubernetes.TestChartScalesUpAndDown` on a busy machine. The put reached the leader 3 ms after that had committed its own removal.
- **Cause.** A member receives no entries after its removal, so a batch that it sent around then had an unknown outcome. That applied to every `member remove`.
- **Fix.** A leader appends no batch of a member after that member's removal. A member that has applied its removal therefore redirects the batches that remain (`replica/removal.go`).
  Draining a pod first was rejected: any pod can remove it, and it would not cover `etcdctl`.
- **Left.** The outcome stays unknown below cluster version 4, and on a member that lags so far that it never applies its removal.
- **Test.** `sim.TestWritesOfARemovedMemberSucceedOrAreRedirected`, which fails without the fix.
