# Bug 893: a member that is out of memory does not count as full

- **Found by** a model tester of the [memory guard](../top.md#too-little-memory).
- **Symptom.** Three voters have three sizes, and the smallest is out of memory. The second exceeds its quota without a `NOSPACE` alarm. If writes continue, it can stop too, and the quorum is lost until one gets more memory.
- **Cause.** `quotaPeers` counts a voter that does not answer as within its quota, so that a restart raises no alarm. A member that is out of memory answers no peer.
- **Fix.** A member near its quota asks its peers, and now states its own level in that request. A silent voter counts as full if that was its last level, or after two minutes of failed requests,
  which covers a peer that has restarted since. Counting every silent voter as full was rejected, because the alarm would outlast a restart of seconds.
- **Cost.** Of three voters, one beyond its quota and one that is down for two minutes raise `NOSPACE`. etcd raises it for the first alone.
- **Tests.** `TestMemberThatIsOutOfMemoryCountsAsFull`, `member.TestUnresponsiveVoterCountsAsFullOnlyAfterARestartWouldHaveEnded`.
