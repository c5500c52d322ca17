# Bug 2560: a new cluster on a retired machine stopped a restored production (fixed)

- **Found by** a model tester. It came with the first fix of [bug 1505](bug-1505-second-restore-with-late-clock.md), so no release has it.
- **Symptom.** A machine left a restored production, and founded an empty cluster with the same token and peer URL. Once that cluster added a peer URL of production, all production members exited, and the error advised to empty them.
- **Cause.** A founder's ID is a hash of the token and the URL. `mayHaveLateEpoch` and `IsRestoredAtListedURL` took that equal ID as proof that the new cluster was the replaced one.
- **Fix.** `mayHaveLateEpoch` requires the replaced ID on the member at the common URL, and an added member has a random one. `IsRestoredAtListedURL` accepts an ID without its disk generation only from an earlier cluster.
- **Cost.** With a late clock, a source that has replaced every disk of the backup is no longer recognized.
- **Test.** `formation.TestNewClusterOnARetiredMachineDoesNotStopRestoredCluster`.
