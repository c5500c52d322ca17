# Bug 664: a leader whose nearly full disk hung stopped all writes

**Found by** a model developer with the simulator (one seed of about 50,000). It came with the fix of bug 302, and was in no release.

**Symptom.** The leader kept its term and every member reported `serve`, but no write was appended for as long as the disk hung.

**Cause.** On a nearly full disk, the log grows only after maintenance has finished. That never happened. The leader then had no pending sync and no
uncommitted entry, and every rule that replaces a leader needs one of those.

**Fix.** A leader that has had no append allowance for five election timeouts hands off, if healthy peers that accept entries are a majority by themselves.

**Tests.** `raft.TestLeaderWithoutAppendBudgetHandsOff` and `TestLeaderKeepsItsTermWhileItsBudgetIsRenewed`.

**Cost.** Such a hang stops writes for 1 s. A leader whose cleaning takes longer than that hands off too.
