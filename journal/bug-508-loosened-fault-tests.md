# Bug 508: fault tests that were loosened, or that avoid a bug

**Found by** a model that read the history of the tests.

**Symptom.** These commits changed a fault test after it had failed: 7c81b7d, 3dc2c6e, 7f151e2, 707fd4a, ead4ad5, 29621f3, e40a3d5, 16d2e45, 6de6ff4, 7aa4524, ecea2b1,
6d11948, 6b015c6, fc9edba, cc25861, c802f37, 5168714, 814d142, 8d35adb, 348025a, e656699, 960579d, d6c3acc and 4a40f25. `final-check.md` and `log-as-store.md` record three more cases.

**Settled.** The pause of 150 ms that 7f151e2 removed is tested again, and passes. 7aa4524 avoids clientv3's own retries (bug 125), so that any second application is the server's; it stays.

**Open.** The other rows have not been restored.

**Test.** `TestLongIsolationFailsNoRenewal` has the isolation that 3dc2c6e avoids, as an expected failure.
