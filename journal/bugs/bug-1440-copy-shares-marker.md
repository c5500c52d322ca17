# Bug 1440: a single voter's copy on the same machine makes the original stale (partly fixed)

- **Found by** a model, by reading for [bug 1200](bug-1200-copied-directory.md).
- **Symptom.** A copy of a single voter's directory serves at other URLs, with the original's `--marker-dir`. If it writes last, the original takes its disk for an old copy at its next start, and does not serve. No data is changed.
- **Cause.** The marker's name has only the cluster and member IDs. The copy of any other member gets no entries, and `--force-new-cluster` changes the IDs.
- **Fix** (`Storage.RewriteMarker`). A member at its listed peer URL stores its marker again every second, so a copy that ends while the original runs leaves no trace. It costs one write to tmpfs per second.
  `faults.TestRunningSingleVoterRewritesTheMarkerOfItsCopy` fails without it.
- **Undone.** A copy that found its original serving stopped writing the marker (f7e79613). That lost writes ([bug 2381](bug-2381-released-marker-verifies-old-image.md)).
- **Rejected.** A lock on the marker: a member that moves on its machine would run without one, and the former directory would stay verified.
- **Open.** The original is stale if it stops before the copy's last write.
  If the two never ran together, the original has the files of a single voter's former directory after a move without `member update`, whose successor has acknowledged writes.
  Serving from that one loses them, and the copy has that successor's inputs. So every rule that lets the original start also loses writes there. A marker for each path or peer URL is such a rule.
  The argument does not cover a copy that has found the original serving. Left to try: it moves to a marker of its own, which must outlast its restarts.
- **Test.** `faults.TestCopyOfSingleVoterOnItsMachineLeavesItsMarker` and `TestCopyOfSingleVoterThatOutlastsItsOriginalLeavesItsMarker` are the expected failures.
