# Bug 737: members could not join those of an earlier development build

**Found by** a model tester. The fix of [bug 687](bug-687-wiped-member-after-upgrade.md) caused it. No release was affected.

**Cause.** The peer description got a required field within the same version.

**Fix.** The token digest is optional, at no cost.

**Test.** `formation.TestDescriptionNeedsNoTokenDigest`.
