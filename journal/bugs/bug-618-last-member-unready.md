# Bug 618: the last member of a shrunk cluster stayed unready after a reboot

**Found by** a model tester. It was a regression of the fix of [bug 113](bug-113-sole-voter-disk.md).

**Symptom.** A founder's peer URL was updated, and then all members but one were removed. After a reboot, that member waited for the removed founder, whose new URL `--initial-cluster` listed.

**Cause.** The check knew a removed founder only by its first URL, and so took it for a later member.

**Fix.** That of [bug 619](bug-619-old-copy-after-removals.md): the directory records every URL that members have had. A directory of an earlier release recognizes a removed founder by its name too.

**Tests.** `TestLastMemberRebootsWithUpdatedURLOfRemovedInitialMember` and `formation.TestSingleVoterWaitsOnlyForPeersThatMayBeLaterMembers`.
