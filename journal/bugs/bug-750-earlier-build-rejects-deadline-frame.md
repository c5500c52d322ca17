# Bug 750: a leader of an earlier build rejects proposals with a deadline

**Found by** a model tester who checked the fix of bug 747.

**Symptom.** In a rolling upgrade from the unreleased ae9a675, every put on an upgraded follower timed out. Upgrades from 04687cf were unaffected.

**Cause.** The new frame kind was gated only by cluster version 3, which ae9a675 announces without decoding that frame.

**Fix.** A member announces the frame at the end of its probes, which earlier builds ignore. A follower sends it only to a leader that has done so. It costs up to 3 bytes in each probe.

**Test.** The last case of `replica.TestProposalHasDeadlineOnlyInVersion3AfterARecentProbe`.
