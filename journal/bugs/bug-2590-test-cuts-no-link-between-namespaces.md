# Bug 2590: a test's cut between two namespaces had no effect (fixed)

- **Found by** a model developer, when a fix of [bug 1603](bug-1603-resignation-for-voter-with-hung-disk.md) passed the tester's script but not the expected failure. The leader still received the probes of the voter that the test had cut off.
- **Cause.** The test harness passes no member IDs to the testbed, which built the drop rule for an unknown ID from the index -1, an address that no member has. No other test blocks a single member between namespaces.
- **Effect.** Only on that test, and on the README's description of bug 1603, which named a cut that the test lacked.
- **Fix.** The testbed returns an error for such an ID, and the test drops the voter's packets by its address. The earlier scenario remains as `TestReadsSucceedBesideTwoStalledLinksAndIdleHungDisk`.
- **Test.** `testbed.TestFaultThatBlocksAnUnknownMemberIsRejected`.
