# Bug 753: the random fault test missed the last writes before a recovery

**Found by** the long check at d2aa24e, with seed 1799496821002 of `TestRandomFaults/3`. The test was wrong.

**Symptom.** After `accept-unverified-disks`, reads returned two revisions that the checker's change log lacked. It reported wrong responses and lost writes.

**Cause.** A recovery compacts, so the test first reads the undelivered changes from the longest log. The member with that log, which ended at index 42,890, was still loading and reported none.
The test read a log that ended at 42,888. The product elected the member with the longer one, as it must.

**Fix.** Like the command's program, the test's operator waits until each running member has started or exited. The checks are unchanged.
The race took 60 ms, and has no test of its own.

A first version skipped the command instead of waiting, and one recovery then timed out. The test restarts a removed member before each attempt, so that member was always loading.

**Cost.** None: only the test changed.

**Review** by a model reviewer: as strict. The wait also repeats `heal`, as the loop around it does. Without that, a disk fault whose removal timed out would stay for the whole wait.
It restarts no member that exits by itself, so `detectExits` still reports one.
