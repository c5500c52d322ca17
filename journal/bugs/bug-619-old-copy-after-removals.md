# Bug 619: an old copy of a sole voter's disk served if members had been removed before the copy

**Found by** a model tester.

**Symptom.** After a reboot on the copy, with its peers down, the member served old values and acknowledged writes, although `--initial-cluster` listed a later member.

**Cause.** The configuration keeps only the IDs of removed members. The check of [bug 113](bug-113-sole-voter-disk.md) therefore excused one unknown listed peer for each such ID,
and every URL of the directory's first configuration. It also let an empty former member excuse a later one, and was skipped if the member's own entry had an outdated URL.

**Fix** (`internal/node/member/peer_url_history.go`, `formation.Directory.MayBeOutdated`). The file `peer-urls` records the URLs that members have had. Each start drops the former ones that the flag no longer lists.
A sole voter waits for every listed peer that is neither in that file nor answers as empty. The file is local, so it works in every cluster version, and earlier releases ignore it.

**Tests.** `TestCopyOfSingleVoterWithRemovedMemberWaitsForLaterMember`, `TestCopyOfSingleVoterWaitsForLaterMemberAtURLOfRemovedInitialMember` and `formation.TestSingleVoterWaitsOnlyForPeersThatMayBeLaterMembers`.

**Cost.** One small synced file write for each new peer URL. A sole voter also waits for a listed former member that came and went while it was down or ran an earlier release. Its log and status say to correct the flag.

**Limits.** A copy that only earlier releases have run on has no file, so it still counts removed IDs. If the later members have the URLs of removed ones, and the member did not start without
them in the flag before the copy, the start equals the reboot of a shrunk cluster with outdated flags, which must serve. That is the limit of bug 113.
