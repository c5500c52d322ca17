# Bug 760: the documented addition stopped a sole voter in cluster version 1

**Found by** a model tester.

**Symptom.** After `member add` under `--max-cluster-version=1`, a sole voter served no write while the new member had not started. `docs/operations.md` said that it would not count yet.

**Cause.** The automatically promoted learner needs cluster version 2, because release 0.2.0 does not know it. The page named no version.

**Fix.** The procedure uses `--learner` and `member promote` in version 1.

**Test.** `upgrade.TestLearnerAdditionInClusterVersion1KeepsSoleVoterWritable` follows it. No code changed, so it also passes without the fix.

**Cost.** One more command in version 1.
