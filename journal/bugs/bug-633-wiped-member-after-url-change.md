# Bug 633: after all peer URLs had changed, a wiped member with the right token did not rejoin

**Found by** a model tester. It was a regression of the fix of [bug 115](bug-115-token-ignored.md).

**Symptom.** Every member's peer URL was updated, and then each was wiped in turn. The last stayed `forming`, and its log first advised to empty a healthy peer.

**Cause.** Only a founder's first URL proves the token, and only the founders' directories had it.

**Fix.** A member that joins stores its peer's first membership in `first-configuration`, and answers with that. The message names `--initial-cluster-state=existing` first.

**Test.** `TestErasedMembersRejoinAfterAllPeerURLsHaveChanged`.

**Limit.** Releases before 0.4.0 pass nothing on. If every directory was replaced with one of them running, after all URLs had changed, an empty member relies on [its peers' flags](bug-687-wiped-member-after-upgrade.md).

**Cost.** One more file in the directory of a member that has joined, which earlier releases ignore.
