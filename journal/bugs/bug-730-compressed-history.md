# Bug 730: one watch or RangeStream of compressible history exceeded every memory budget

- **Found by** a model tester. 04687cf has it too.
- **Symptom.** With 1,500 values of 1 MiB of one byte, a watch from an old revision raised the peak memory from 323 to 2,416 MiB, and a RangeStream sent one chunk of 1.5 GB.
- **Cause.** That of [bug 726](bug-726-compressed-size-of-values-on-disk.md): pages and chunks were sized by the compressed length of values on disk.
- **Fix.** They use the uncompressed length. If that is unknown after a restart, they are shortened between the read and the decompression.
- **Cost.** The values that such a page omits are read again.
- **Tests.** `mvcc.TestChangesOfUnloadedValuesHaveTheSamePages` and `mvcc.TestRangeStreamOfUnloadedValuesHasTheSameChunks`. The tester's script peaks at 397 MiB for the watch, and chunks have 1 MiB.
