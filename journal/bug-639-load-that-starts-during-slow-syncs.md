# Bug 639: a load that starts during slow syncs is shed (open)

**Found by** a model that restored the first version of `TestSlowSyncsAloneShedNothing` (bug 508). It is shown in that test's model only.

**Symptom.** With commits of 0.6 s and 12 MiB/s on one member, 78 of 2,000 batches get `too many requests`, all in the first 2.5 s, although the disks have eight times that bandwidth.

**Cause.** The window of sent writes starts at 1 MiB and grows with what commits. Before the first commit, slow syncs look the same as too little bandwidth, and a sent write cannot be shed.

**Attempt.** A floor of 4 MiB passes this test, but fails `TestDiskOverloadIsShedBeforeWritesTimeOut` with a latency of 4.4 s against 3.5 s.
On a cluster that floor timed out 2,408 writes ([overload.md](overload.md)). A refusal has a known outcome, so the floor stays.

**Test.** `TestSyncsThatAreSlowFromTheStartShedNothing`, expected to fail.
