# Bug 765: a restarted leader ignored the deadline of a relayed write

**Found by** a model tester who checked the fix of bug 747. Release 04687cf has the symptom too.

**Symptom.** A put that had timed out was appended up to 43 s later, and overwrote an acknowledged one.

**Cause.** The leader took a deadline on an earlier incarnation's clock for none. Its restart ends a direct session, but not the one between the follower and its relay, which still held the frame.

**Fix.** Such a deadline has expired, for membership changes too. A member whose request still waits repeats it with a deadline on the new clock.

**Test.** `replica.TestRestartedLeaderAppendsOnlyTheCopyWithItsOwnDeadline` replaces a test that required the old behavior.

**Cost.** One repetition, if a member hears a restarted leader before that leader's first probe.
