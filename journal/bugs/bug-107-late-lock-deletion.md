# Bug 107: a failed Lock deleted the key with which its retry held the lock

- **Found by** the model tester `known`.
- **Symptom.** A `Lock` or `Campaign` timed out on a paused member or proxy, and its retry succeeded elsewhere. The first call then deleted the key, and a second client got the lock.
- **Cause.** The deletion compared the create revision, which both calls share. The table that ordered such calls covered one process.
- **Fix.** The store orders them instead. A failed call deletes the key only at the mod revision that it wrote itself while it had a predecessor. Another call writes such a key again before it returns it, which voids that deletion however late it arrives. The table is gone.
- **Tests.** `lockservice.TestFailedCallDeletesNoKeyThatItsRetryHolds`, and `TestReturnedKeyOutlastsEveryOtherCall` with random delays and errors.
- **Cost.** A retry raises the key's version, so an observer can see the same proclamation twice. No format changes. A member or proxy of an older release still deletes by create revision until it is upgraded.
