# Bug 309: a member that missed membership changes can neither use nor be a relay

**Found by** model testers of 04687cf.

**Symptom.** It stays out while its link to an added leader is cut, or no leader is elected although it reaches a quorum.

**Cause.** `replica/links.go` relays only between the members of the local configuration.

**Open.** No fix has been attempted.

**Test.** `TestMemberUsesARelayToAnUnknownLeader` is an expected failure.
