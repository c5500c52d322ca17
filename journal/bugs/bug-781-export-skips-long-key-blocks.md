# Bug 781: an export skipped intact blocks with two long keys

**Found by** a model tester. It was a regression of the fix of bug 772.

**Symptom.** After one damaged checkpoint byte, an export recovered 3 instead of 38 of 40 keys of over 1 MiB. It reported the loss.

**Cause.** A block can hold two such keys, and the search for the next intact block skipped any above 2 MiB.

**Fix.** That limit is 4 MiB, which covers two keys at the default request limit. The export recovered 37 keys.

**Test.** `storage.TestSalvageResumesAtBlockWithTwoLongestKeys`.

**Cost.** The search in a damaged checkpoint tests more offsets; that was not measured.
