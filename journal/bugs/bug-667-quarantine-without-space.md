# Bug 667: read errors at a start left a member on a half-full disk out for good

- **Found by** a model tester, in the fix of bug 311.
- **Symptom.** After 10 s of `EIO`, the data went into quarantine, and its new copy did not fit beside it.
- **Fix.** A read error causes a quarantine only if the segments fit a second time. Otherwise the member keeps retrying.
- **Test.** `TestUnreadableDataIsQuarantinedOnlyIfReplaceable`.
