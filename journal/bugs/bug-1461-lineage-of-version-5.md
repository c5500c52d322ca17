# Bug 1461: release 0.5.0 cannot read the lineage of a cluster that was restored from version 5

**Found by** a model developer, who tried the way back to 0.5.0 with a backup of cluster version 5. No release had it.

**Symptom.** The restored cluster was held at version 4. Under 0.5.0, every member warned that it could not read which clusters this one had replaced, so none could stop those.

**Cause.** The lineage holds the backup's configuration, which begins with its cluster version.

**Fix.** The lineage stores that configuration at version 4 at most. Only its members are used.

**Rejected.** Writing version 4 into the backup itself, so that 0.5.0 restores it directly: that ends with the first state that only version 5 has, and the way back would then depend on the data.

**Test.** `TestBackupOfCurrentVersionReturnsToLatestRelease`.
