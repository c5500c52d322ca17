# Bug 687: after an upgrade, a wiped member with the right token did not rejoin

**Found by** a model tester. It is the limit of [bug 633](bug-633-wiped-member-after-url-change.md), and a cost of the fix of [bug 115](bug-115-token-ignored.md).

**Symptom.** Every machine was replaced twice under 04687cf. After the upgrade, an emptied member stayed `forming`, and its log named `--initial-cluster-state=existing`.

**Cause.** The only trace of the token is its hash with a founder's first peer URL, and no directory has such a URL any more.

**Fix** (`formation.Identity.IsConfiguredWithToken`). A description now has a digest of its process's `--initial-cluster-token`. If no answer has the founders' configuration,
an empty member joins when all of them run with its token, and are a serving quorum. A leftover member, as in bug 115, is no such quorum.

**Tests.** `TestWipedMemberRejoinsAfterEarlierReleaseReplacedFounder` and `formation.TestConfiguredTokenCountsOnlyForServingQuorumWithoutInitialMembers`. The tester's script holds.

**Cost.** Eight more bytes in the description, which no release has. In such a cluster, a new token separates nothing once a quorum has been restarted with it on the old data.

**Second fix** (`formation.DropOtherTokens`). The [host record](../host-record.md) shows in which cluster the peer URL last ran with this token (`TestErasedInitialMemberRejoinsWithTheTokenOfItsLastRun`, `TestErasedOneOfTwoVotersRejoinsAfterPreviousReleaseReplacedInitialMember`).
Only a reinstalled machine without a serving quorum still needs `--initial-cluster-state=existing`, as every added member does in etcd.
