# Bug 675: a restarted leader and an importing member could wait for each other

**Found by** a model developer with the simulator (one seed of about 140,000). It was not shown on real processes.

**Symptom.** With the third member cut off, no write succeeded. The importer logged that its source was behind it.

**Cause.** The leader had restarted with a commit index below what the importer had applied, and could commit nothing without it.
A request for state tells the source what is committed, but it named only imported entries, and none had arrived yet.

**Fix.** The request names the importer's applied entry if that is later. No format changes.

**Test.** `snapshot.TestSourceLearnsTheEntryThatWasAppliedBeforeTheImport`.

**Cost.** None.
