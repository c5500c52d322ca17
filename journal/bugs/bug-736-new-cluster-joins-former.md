# Bug 736: a new cluster on reused machines joined the former one, or waited for ever

**Found by** a model tester. The second fix of [bug 112](bug-112-wiped-founders.md) caused it.

**Symptom.** Emptied machines were started as a new cluster with new names, without a removal or a reboot, and joined the old cluster. With another token they neither joined nor formed one.

**Cause.** A former peer's answer counted by the peer URL alone, and prevented a new cluster even after its token had excluded it.

**Fix.** It counts like a dial: only with this member's name and token.

**Test.** `faults.TestEmptiedMachineWithAnotherNameFormsNewCluster`.

**Cost.** Founders still wait without a limit for a former peer that runs but cannot open its directory, because it may hold their cluster. The log names it.
That wait is correct, and the status now names the [command that ends it](../host-record.md) (`TestOperatorEndsWaitForFormerPeerWithFullDisk`).
