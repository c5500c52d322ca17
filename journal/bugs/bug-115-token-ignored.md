# Bug 115: `--initial-cluster-token` kept no clusters apart

**Found by** the model testers `consensus` and `operator`.

**Symptom.** Empty members with a new token joined the old cluster if one of its members still ran, and then served its data or had no leader.

**Cause.** A member joined any cluster that had its peer URL.

**Fix.** A founder's ID is a hash of the token and its peer URLs. With `--initial-cluster-state=new`, a member joins only a cluster in which its token yields
the ID of a present or removed member. It tries the URLs of its flags, and of the peer's current and first membership. Otherwise it waits, and logs why.

**Test.** `TestMembersWithNewTokenDoNotJoinOldCluster`. The testers' two cases hold.

**Cost.** Without the cluster's token, or if no peer can [confirm](bug-687-wiped-member-after-upgrade.md) it, an empty member needs `--initial-cluster-state=existing`, as it always does with etcd.

The script `join_with_other_token.py` ends in its set-up, because it calls `Status` on a member that waits to form (bug 214).
