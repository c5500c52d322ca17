# Bug 755: the documented migration from etcd could repeat revisions

**Found by** a model tester, who followed `docs/backup.md` without any fault.

**Symptom.** A watch that stayed open across the migration missed steadykv's first write without an error, in 3 of 3 runs.

**Cause.** The procedure compared revisions while etcd still ran. Its first step stops the writers, so their leases expire, and etcd sent such a deletion
to the watch after the comparison. The restore with `--bump-revision 0` then gave that revision to another write.

**Fix.** The procedure compares the snapshot with each stopped member's database. The default bump was never affected.

**Test.** `backup.TestStatusOfStoppedEtcdIncludesItsLastLeaseExpiry` checks that step on etcd 3.4 to 3.7. No code changed, so it also passes without the fix.

**Cost.** One more command on each member.
