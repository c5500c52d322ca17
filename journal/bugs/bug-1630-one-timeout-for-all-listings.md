# Bug 1630: a long chain on a slow store was never checked (fixed; in no release)

- **Found by** a model tester, by reading.
- **Symptom.** The writer's check timed out each time.
- **Cause.** All listings of a check shared one timeout of 30 s.
- **Fix.** Each listing has its own.
- **Test.** `archive.TestCheckTimeoutAppliesToEachListing`.

[Bug 1570](bug-1570-unreadable-object.md) has the change that it shares with other bugs.
