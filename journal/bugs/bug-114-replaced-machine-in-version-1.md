# Bug 114: under cluster version 1, a replaced machine that returned lost writes

**Found by** the model tester `known`. One part stays open.

**Symptom.** The old machine and the members that had missed a write elected a leader. That happened with `--max-cluster-version=1`, beside
one member of 0.2.0, and in a new cluster in which a member paused before the version rose.

**Cause.** A configuration of version 1 names no generation, so both machines counted as the member. Every new cluster started at that version.

**Fix.**

- Founders exchange their highest versions, and form the cluster at the lowest of them, with generations. The cluster ID covers that version.
- Version 1 does name each member's promoted incarnation. Its incarnations now hold a tag of the data directory (`internal/consensus/raft/directory_tag.go`), and a
  directory with another tag is foreign. It becomes stale once it learns that, and is promoted only after that status is synced. No format changes.

**Tests.** `raft.TestReplacedMachineCannotLoseWriteInClusterVersion1`, `TestReplacedMachineThatReturnsCannotLoseWritesInClusterVersion1` and
`formation.TestClusterFormsAtVersionThatAllInitialMembersAllow`. The simulator and raft's random faults now replace machines under version 1 too. `model/tags.go` covers the tags, and found [bug 653](bug-653-replaced-directory-counts-again.md).
The tester's `flag` and `mixed` cases hold. `new_cluster` fails in its set-up, which requires version 1.

**Cost.** Under version 1 an incarnation has 32 random bits, and one pair of directories in 65,536 has the same tag and stays unprotected.
After a power loss, three of three members need the operator if one runs on a copy of its replaced directory, as under version 2.
Simulator seed 932 showed that with every process held at version 1, and the simulated operator now recognizes such a copy by its tag too.

**Open.** Under version 1 the write can still be lost if either machine ran an earlier release, or if a member of such a release counts the votes. That member's code cannot be changed.
A replacement's untagged incarnation looks the same in the log as a restart of the old machine, after which that machine must count.
An attempt counted a tagged process as unverified while its member's promotion is untagged. The returning machine then elected nobody. But neither did two of three or three of five members,
if one had just been upgraded and the leader was down, so one crash during a rolling upgrade became an outage.
`raft.TestMachineReplacedByEarlierReleaseCannotLoseWrite` is the expected failure.
It can also be lost if the replacement began with a copy of the old machine's disk, because a copy has the same tag.
An attempt drew a new tag at each start without a marker. It kept the write, but after a power loss three of three members elected no leader, because a rebooted disk looks like a copy.
Counting it needs a stored list of its earlier tags, and a new one whenever it is replaced. Those are the generations of version 2, whose hard state release 0.2.0 cannot read. `raft.TestMachineReplacedByCopyCannotLoseWriteInClusterVersion1` is the expected failure.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
