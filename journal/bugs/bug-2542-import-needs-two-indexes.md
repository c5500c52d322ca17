# Bug 2542: a returning member needed the memory of two stores (fixed)

- **Found by** a model tester, as a lead: the import peaked at 704 MiB of 1 GiB, where the index quota is 25% of the memory. It is 49% of 32 GiB, and 60% of 64 GiB.
- **Symptom.** While a member was down, its keys were deleted, compacted and replaced by keys that sort before them. It then stopped with `too little memory`, although both sets were at 84% of the quota.
  That was shown at 1 GiB with a build whose quota is 60%, not on a machine of 64 GiB. It reached 1,021 MiB, and 772 MiB if the new keys sorted last (one run each).
- **Cause.** An import removes an old key only when its cursor passes it. Only a full disk made it discard them sooner.
- **Fix** (`isShortOfSpace`). It also does so once the index exceeds its quota by 5%. Two runs then finished, with peaks of 901 and 905 MiB. The log record is that of the disk's case, so no format changes.
- **Cost.** The keys from the cursor on are sent again, with their history. A member that already exceeds its quota, as a smaller one can, therefore copies the whole store if it has missed a compaction.
- **Test.** `storage.TestImportDiscardsEarlierKeysOnlyBeyondTheMemoryQuota` fails without the fix.
