# Bug 687: after an upgrade, a wiped member with the right token did not rejoin

**Found by** a model tester. It is the limit of [bug 633](bug-633-wiped-member-after-url-change.md), and a cost of the fix of [bug 115](bug-115-token-ignored.md).

**Symptom.** Every machine was replaced twice under 04687cf. After the upgrade, an emptied member stayed `forming`, and its log named `--initial-cluster-state=existing`.

**Cause.** The only trace of the token is its hash with a founder's first peer URL, and no directory has such a URL any more.

**Why it stays.** The member gets the same answers whether or not its token is the cluster's. Joining would restore bug 115, and waiting loses nothing. The flag is an upgrade step for such clusters.

**Test.** `TestWipedMemberRejoinsAfterEarlierReleaseReplacedFounder` is an expected failure.
