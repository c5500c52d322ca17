# Bug 761: the random fault test's operator ignored one request of status

**Found by** the long check at 158964e, with seed 1799501097000 of `TestRandomFaults/proxies`. The test was wrong.

**Symptom.** Two of five members were wiped, and then the power failed. The cluster had no leader for the test's 60 s.

**Cause.** Such a bare majority needs `accept-unverified-disks`. If a wiped member has received uncommitted entries that no other has, status asks for it
with the code `accept_old`, and the test obeyed only `accept_unverified`. That run recorded no status, so this is inferred from its steps. A scripted run of that state had the same symptom.

**Fix.** The operator also obeys `accept_old`, but only while a damaged, stale disk alone has the longest log. The other conditions and the history check, which allows no lost write, are unchanged.
A failure now logs every member's status.

**Test.** `chaos.TestOperatorRecoversPowerLossBesideStaleLongestLog`.

**Cost.** None: only the test changed.

**Review** by a model reviewer: the original was wrong, and the members' logs support the cause. The three intact members had stopped storing entries at least 280 ms before the leader stepped down
with an unsynced append, so only the first wiped member could have that entry. The leader was wiped next. With the original operator, the scripted test fails while all five report `accept_old`.

The replacement would also have obeyed a needless request beside a verified majority, so it now requires an unverified disk. The scripted test timed out if the leader changed during its set-up, and now repeats the set-up then.
