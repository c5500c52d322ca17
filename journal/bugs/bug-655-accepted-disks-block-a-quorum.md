# Bug 655: after the recovery command, a quorum could wait 10 s for a member that was gone

**Found by** model developers with the simulator.

**Symptom.** The operator accepted unverified disks. The member with the longest log then stopped or hung, and enough others started for a quorum that needs no command, such as four of five.
They elected no leader for 10 s, and status named no cause.

**Cause.** An accepted disk votes for no log that is shorter than the longest one at the time of the command. Status counted the disks as if there had been no command, and saw a quorum.

**Fix.** A member ends its acceptance if a poll times out with such a quorum, and no voter that can lead has the required log. The election then follows the normal rules.
`model/` needs no new step: the required log only restricts votes, and it never restricts those of disks that are not accepted.

**Test.** `raft.TestAcceptanceEndsIfQuorumWithoutLongestLogDoesNotNeedIt`. Two failing seeds pass on their commit with the fix.

**Cost.** If that quorum then loses a member before its first commit, the command must be repeated.
