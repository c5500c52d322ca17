# Bug 851: a drill's dials stop founders that have restarted (open)

**Found by** a model tester.

**Symptom.** A host name of a restore drill resolves to production, which has only its founders and has had an outage of over 2 s, or a restart of all members, since the drill formed.
Its members exit as wiped founders. They keep their data, and the error names the file to delete.

**Cause.** They have the files and messages of machines that returned to an image from before a real restore, which [must stop](../restore-succession.md).

**Test.** `TestDialsOfDrillDoNotStopRestartedProduction` is the expected failure.

**Stopping the drill instead has the opposite error.** When the two first meet, the histories are equal on the restored side too: its members dial a peer URL, and a serving member of the backup's cluster answers. After a real restore, that rule would let one machine
that has returned to an image stop the cluster with all writes, and serve old values. A rule that reads only that one dial and its answer therefore stops production here, or gives wrong answers there.
The member IDs do not separate them: a drill with production's host names has them too, and a real restore under other names for the same machines lacks them.

**Not excluded.** The argument needs a restored cluster whose peer URLs lead to a serving quorum of the old one. Where they lead to fewer machines, or the drill has reached production before its outage,
other inputs differ, such as the drill's sessions or an earlier answer. No rule that uses them was tried, and neither was a flag for drills.
