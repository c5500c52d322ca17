# Bug 1440: a single voter's copy on the same machine makes the original stale (open)

- **Found by** a model, by reading for [bug 1200](bug-1200-copied-directory.md).
- **Symptom.** A copy of a single voter's directory serves at other URLs, with the original's `--marker-dir`. If it writes last, the original takes its disk for an old copy at its next start, and does not serve. No data is changed.
- **Cause.** The marker's name has only the cluster and member IDs. The copy of any other member gets no entries, and `--force-new-cluster` changes the IDs.
- **Not fixed.** A marker for each path or peer URL would verify an old directory that returns to a former one, which can lose writes. A lock on the marker protects only a running original.
- **Test.** `faults.TestCopyOfSingleVoterOnItsMachineLeavesItsMarker`, an expected failure.
