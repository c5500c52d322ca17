# Bug 631: an old copy from before a member replacement leaves no leader, and the recovery command does nothing

**Found by** a model tester, with five members and with three.

**Symptom.** A majority ran, one member on an old copy. All reported `start_members` and `steadykv_needs_operator` 0, and `accept-unverified-disks` was refused. No data was lost.

**Cause.** The copy heard too few members of its old configuration, so it was degraded, and its stale disk granted no pre-vote.
One flag stood for a degraded member and for a stalled disk, and a poll took that answer for a disk that cannot vote.
For the same reason, status could name a degraded member with the longest log as one that cannot lead.

**Fix.** The answer to a poll omits the flag for a member that is only degraded. Its own polls keep it: a first attempt dropped it there too,
and simulator seeds 5025 and 5745 then failed, because status no longer named a member with the longest log that hears nobody.
No format changes. Who votes, and for whom, is as before, and `model/` has no health.

**Test.** `raft.TestDegradedMembersDoNotHideARecovery`. The tester's two scripts now show `accept_old` on all members.

**Left.** The degraded member must run this release.
