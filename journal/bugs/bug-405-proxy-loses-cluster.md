# Bug 405: the proxy loses the cluster for good

**Found by** the model testers `proxy`, `reports` and `kubernetes`.

**Symptom.** After all members were replaced, with auth or quickly, or after a restore to one member, a running proxy served nothing.

**Cause.** It read the membership every 90 s, and with auth only with the token of a unary call. It changes its cluster only if a majority of `--endpoints` agree.

**Fix.** It also reads the membership whenever it loses a member, and uses the token of an open stream, which is in use anyway.

It follows a restore to fewer members if no other endpoint answers, the URL is that of a member of the old cluster, and the new revision is at least 10^9.
A restore adds 10^12 by default, whereas a machine that was founded again by mistake starts at 1.

**Cost.** One linearizable `MemberList` from each proxy that loses a member.

**Second fix.** A member now [reports that its cluster was restored](../restore-succession.md), so the proxy also follows a restore with `--bump-revision 0` (`TestProxyFollowsARestoreWithoutBumpToOneOfItsMembers`).
Only etcd and releases before 0.5.0 are still judged by their revision.

**Tests.** `TestMembershipIsReadWithTheTokenOfAnOpenStream`, `TestProxyFollowsARestoreToOneMember` and `TestProxyFollowsARestoreToOneOfItsMembers`.
