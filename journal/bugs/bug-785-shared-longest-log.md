# Bug 785: status named no blocking member if an old disk shared the longest log

**Found by** a model reviewer, in simulator seed 95009453 at 158964e. A model tester confirmed it and its fix on real processes.

**Symptom.** All five disks were unverified, and a foreign one and a failing one shared the longest log. Status asked for `accept-unverified-disks`, which elected nobody, and named no member to repair.

**Cause.** `findBlockingMember` examined only the first voter with that log. The foreign one was healthy, although it could not campaign.

**Fix.** While status asks to accept unverified disks, it passes over a voter whose latest poll had `FlagCannotCampaign`, and examines the next one with that log.
Only status reads the result, so no rule of the model changes.

**Test.** `raft.TestStatusNamesHungMemberThatSharesLongestLogWithStaleDisk`. The seed passes.

**Cost and limit.** No cost. The recovery still waits until the named member is repaired or stopped, as in [bug 508](bug-508-loosened-fault-tests.md#expected-failures-of-this-bug).
