# Bug 309: a member that missed membership changes can neither use nor be a relay

**Found by** model testers of 04687cf.

**Symptom.** The member stayed out while its link to an added leader was cut, or no leader was elected although it reached a quorum.

**Cause.** Probes, the choice of a relay and relaying itself all used the local configuration. The member received its leader's relayed
messages, but answered over the cut link. It did not probe the added members or list them in its probes, so they never chose it as a relay.

**Fix.** The monitor exchanges probes with any unknown member that probes it, until that one is silent (`health/unlisted.go`). Such a peer can be
a relay or a destination, and counts for nothing else. Answers to an unknown sender take the hop of its last relayed frame (`replica/links.go`).

**Cost.** Probes to those members. No format changes.

**Tests.** `sim.TestOutdatedMemberReachesTheLeaderThroughARelay`, `sim.TestOutdatedMemberRelaysAnElection` and `TestMemberUsesARelayToAnUnknownLeader`.
`model/` has no links.

The original script of the second case adds voters while one of three is unreachable, which is now refused. With the additions
made as learners and promoted, it fails before this fix and passes with it.

**Left.** The outdated member must run this release. A member with an empty directory still needs a direct link to a peer, and so does an import.
