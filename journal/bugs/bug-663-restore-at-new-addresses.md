# Bug 663: members restored at new addresses formed no cluster with their former flags

**Found by** a model tester.

**Symptom.** The restore and `--initial-advertise-peer-urls` had the new peer URLs, and `--initial-cluster` the former ones. The members exited, or waited for the former addresses.

**Cause.** The [restore's list](bug-620-restore-with-replaced-node.md) applied only if it had the URL of the member's entry in `--initial-cluster`.

**Fix** (`internal/node/member/bootstrap.go`). It also applies if it has an advertised URL.

**Test.** `TestMembersRestoredAtNewAddressesIgnoreFlagsThatListFormerOnes` in `test/backup`.

**Limit.** Stop the former cluster or correct the flag: a member can take that cluster's answers for proof of a [wrong directory](bug-110-foreign-directory.md).
