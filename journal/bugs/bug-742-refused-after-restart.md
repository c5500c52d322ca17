# Bug 742: a response that fits the limit failed while its values were on disk

- **Found by** a model tester of the fix of [bug 726](bug-726-compressed-size-of-values-on-disk.md), which caused it. No release has it.
- **Symptom.** Just after a restart with 1 GiB, a list of 200 MB got `ResourceExhausted`. A delete of 110 MB with `prev_kv` committed, and then failed without its values.
- **Cause.** The compressed copy from the disk was part of `Cost.MemoryBytes`. It was therefore multiplied by the number of the response's copies, and counted toward the refusal.
- **Fix.** `Cost.ReadBytes` holds it. A call reserves it once, up to the limit of one response, and only the rest can cause a refusal. The same holds for the reservation of a sort.
- **Cost.** A response near the limit uses more than it reserves, by at most the compressed copy. No other large response runs meanwhile.
  With 2 GiB, lists of 520 MB that compress to 85% raised the RSS from 752 to 1,469 MiB, sampled after each list, and the member survived.
- **Tests.** `api.TestCompressedCopyIsReservedOnceAndCausesNoRejection` and `mvcc.TestCompressedCopyIsMeasuredSeparately`. The scripts of bugs 726, 730 and 742 pass.
