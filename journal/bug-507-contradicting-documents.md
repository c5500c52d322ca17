# Bug 507: the documents contradict each other

**Found by** a model that listed the promises.

**Symptom.** They disagreed in 13 places at 04687cf: on the token key in backups, returning streams, voting during a catch-up, rolling restarts, the latency promise,
unrequested compaction, values in memory, waits for the disk, auth on lagging members, empty disks, redirects, a degraded member's effect, and two defaults.

**Cause.** Limits were added to one page and not to the others.

**Open.** No fix has been attempted. Fixes of other bugs have rewritten some of these places; each must still be settled by running the product.

**Test.** `TestDocumentsAgreeOnADegradedMember` is an expected failure.
