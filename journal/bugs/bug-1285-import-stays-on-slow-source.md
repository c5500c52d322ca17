# Bug 1285: an import stayed on a slow source

**Found by** a model tester, at 51832636.

**Symptom.** One of three members needed 48 MB, and its link to the other follower had 4 Mbit/s. It stayed on that source for 110 s, although its link to the leader was fast.

**Cause.** The receiver leaves a source that has moved to the end of the ranking. It recorded that like a failure, as a rate of 0, so for two minutes the source could replace no slow one.

**Fix.** A demotion records no rate. The source still ranks last, so it is used again only once the others have failed or proved slow, which takes 10 s each.

**Cost.** A leader serves such an import, which the ranking otherwise avoids.

**Test.** `TestImportReturnsFromASlowSourceToADemotedFastOne` fails without the fix. The tester left no script, and the case was not repeated with processes.
