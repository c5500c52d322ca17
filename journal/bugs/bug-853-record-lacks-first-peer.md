# Bug 853: the host record lacked a founder's first peer for a moment

- **Found by:** a model tester.
- **Symptom:** A sole founder crashed just after its first added member had started, and its directory was wiped. It served an empty store until that member dialed it.
- **Cause:** The [host record](../host-record.md) followed the configuration within 10 ms and one sync, and a member without a name was not awaited.
- **Rejected:** Sync the record before the addition, and await every listed member. A commit would wait for a second disk, and a script that adds a member
  which it never starts could not start afresh without an operator.
- **Fix:** An added member can get data only after a description has told it its ID. Its query says that it is unformed, and the member that answers first syncs
  the URLs of all members without a name to its record. A joiner of release 0.4.0 does not say that, and is recorded once it has published its name.
- **Test:** `faults.TestErasedInitialMemberWaitsForJoinerThatHasNotPublishedItsName`, and `faults.TestErasedInitialMemberDoesNotWaitForAddedMemberThatNeverStarted` against the rejected rule.
  They replace a test that put an earlier record back, which no crash can do any more.
