# Bug 1331: a JSON renewal waits where etcd fails (documented)

- **Found by** a model tester that followed the manual.
- **Symptom.** On a member without a quorum it waits, and etcd answers `Unavailable`.
- **Cause.** The wait is deliberate, and protects Patroni's lock, but the manual did not list it.
- **Fix.** `docs/differences.md` lists it.
- **Test.** None, because no behaviour changed.

[Bug 1324](bug-1324-instructions-that-failed.md) has the change that it shares with other bugs.
