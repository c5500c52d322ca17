# Bug 751: the simulator required writes although its operator had refused to act

**Found by** the long check at d2aa24e, with seed 1799496828591. The test was wrong.

**Symptom.** Three rebooted members elected no leader beside a paused member with an undetected old copy, and a replaced member that had the longest log and stalled channels.

**Cause.** Status asked the operator to accept old disks. Beside the old copy, the simulated operator neither does that nor stops the blocking member.
The waiver of liveness for such a refusal covered only unverified disks.

**Fix.** A second waiver, narrowed by a model reviewer, needs a bare healthy majority with an unverified disk, an undetected old copy, and a faulty member with the longest log.
With an operator who stops that member, the seed elects a leader in 2.2 s. Full liveness is still required once the faults end, and the seed passes that. The product is unchanged.

**Cost.** None: only the simulator changed.
