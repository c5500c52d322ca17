# Bug 639: a load that starts during slow syncs is shed (fixed)

**Found by** a model that restored the first version of `TestSlowSyncsAloneShedNothing` (bug 508). It is shown in that test's model only.

**Symptom.** With commits of 0.6 s and 12 MiB/s on one member, 78 of 2,000 batches get `too many requests`, all in the first 2.5 s, although the disks have eight times that bandwidth.

**Cause.** The window of sent writes starts at 1 MiB and grows with what commits. Before the first commit, slow syncs look the same as too little bandwidth, and a sent write cannot be shed.

**Attempt.** A floor of 4 MiB passes this test, but fails `TestDiskOverloadIsShedBeforeWritesTimeOut` with a latency of 4.4 s against 3.5 s.
On a cluster that floor timed out 2,408 writes ([overload.md](../overload.md)). A refusal has a known outcome, so the floor stays.

Three more attempts, in the same model, only moved the threshold. None met the test's latency of 1.2 s, and none was kept:

| Change | Shed at 0.6 s; at 0.7 s | Longest write at 0.6 s | Longest write in an overload |
|---|---|---|---|
| None | 78; 180 | 2.0 s | 2.9 s |
| Refuse new writes after a wait of 1.5 s instead of 1 s, so that refusals come late | 0; 86 | 2.0 s | 2.9 s |
| A floor of 2 MiB | 0; 22 | 1.4 s | 3.4 s |
| Twice the growth | 0; 18 | 1.45 s | 3.7 s |

**Fix.** The first commits do tell the two apart: with too little bandwidth each batch takes longer than the one before it, and with slow syncs all take equally long.
A small batch that took over 200 ms, and no longer than the fastest since the path was idle, now opens a full window eight times as fast.
The [gate](../fairness.md) before this window still delays such a load for a few commits.

**Test.** `TestSyncsThatAreSlowFromTheStartShedNothing`, and `fairness.TestHighBaseLatencyRejectsNothingAndKeepsTheThroughput` for the gate. Both are models.
