# Bug 2330: a restore drill stopped a forced production voter

- **Found by** a model tester of the fix of [bug 1501](bug-1501-two-forced-clusters.md). No release has the bug.
- **Symptom.** Production continued from one member. A drill then reused a lost voter's peer URL, which production no longer listed. Production exited with a conflict file, and the drill's older data kept serving.
- **Cause.** Every cluster at the peer URL of a voter in the source counted as a rival, also a restored one. A rival with several voters always won, and a single one won if production had restarted since.
- **Fix.** Only two forced clusters are rivals. A member's description has a new last field for that, which 0.5.0 ignores.
- **Cost.** Two clusters at different peer URLs, of which one was restored from a file, both keep serving, as in 0.5.0. Nothing tells such a restore from a drill. That was [bug 2392](bug-2392-unrecognized-rivals.md), since whose fix the drill exits.
- **Test.** `backup.TestDrillAtALostVotersPeerURLDoesNotStopForcedMember`, with one and three members, and two cases of `formation.TestOnlyOneOfTwoRivalsStops`.
