# Bug 851: a drill's dials stop founders that have restarted (open)

**Found by** a model tester.

**Symptom.** A host name of a restore drill resolves to production, which has only its founders and has had an outage of over 2 s, or a restart of all members, since the drill formed.
Its members exit as wiped founders. They keep their data, and the error names the file to delete.

**Cause.** They have the files and messages of machines that returned to an image from before a real restore, which [must stop](../restore-succession.md).

**Test.** `TestDialsOfDrillDoNotStopRestartedProduction` is the expected failure.

**Stopping the drill instead does not help.** The two histories are equal on the restored side too: its members dial a peer URL, and a serving member of the backup's cluster answers. After a real restore, that rule would let one machine
that has returned to an image stop the cluster with all writes, and serve old values. Any rule therefore stops production here, or gives wrong answers there, unless the operator marks a drill as one.
The member IDs do not separate them: a drill with production's host names has them too, and a real restore under other names for the same machines lacks them.
