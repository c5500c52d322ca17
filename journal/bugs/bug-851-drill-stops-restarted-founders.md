# Bug 851: a drill's dials stop founders that have restarted (open)

**Found by** a model tester.

**Symptom.** A host name of a restore drill resolves to production, which has only its founders and has had an outage of over 2 s, or a restart of all members, since the drill formed.
Its members exit as wiped founders. They keep their data, and the error names the file to delete.

**Cause.** They have the files and messages of machines that returned to an image from before a real restore, which [must stop](../restore-succession.md).

**Test.** `TestDialsOfDrillDoNotStopRestartedProduction` is the expected failure.
