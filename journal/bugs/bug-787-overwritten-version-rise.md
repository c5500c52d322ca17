# Bug 787: an overwritten version rise let a replaced machine lose writes

**Found by** a model developer, in simulator seed 98000544 at 6973161. A model tester then lost the write on real processes in 8 of 9 runs, and in none of 18 with the fix.

**Symptom.** A leader appended the rise from cluster version 1 and failed, and the next leader overwrote that entry. While the version was still 1, a machine was replaced, returned and counted again.
In a scripted test, it and a lagging member elected a leader that lacked a committed write.

**Cause.** A member stores its generations as soon as the rise is in its log, and keeps them. `NewIncarnation` took them as proof of version 2,
so each later process lacked the directory tag of [bug 114](bug-114-replaced-machine-in-version-1.md), and was never foreign in version 1.

**Fix.** An incarnation has the tag unless the initial or the applied configuration has version 2 or higher. Both are committed.
`model/tags.go` already assumes that every process of version 1 has a tag. It has no version rise, so only the simulator and raft's random faults check that transition.

**Test.** `raft.TestReplacedMachineCannotLoseWriteAfterOverwrittenVersionRise`. The seed passes.

**Cost.** A process that starts before its stored state has applied the rise has 32 random bits in its incarnation, like one that ran during the rise. No format changes.
