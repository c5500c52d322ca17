# Bug 405: the proxy loses the cluster for good

**Found by** the model testers `proxy`, `reports` and `kubernetes`.

**Symptom.** After all members were replaced, with auth or quickly, or after a restore to one member, a running proxy served nothing.

**Cause.** It read the membership every 90 s, and with auth only with the token of a unary call. It changes its cluster only if a majority of `--endpoints` agree.

**Fix.** It also reads the membership whenever it loses a member, and uses the token of an open stream, which is in use anyway.

**Cost.** One linearizable `MemberList` from each proxy that loses a member.

**Open.** After a restore to fewer than a majority of its endpoints, the proxy needs a restart. Accepting a sole new cluster at a former member's URL
was considered and not built: a proxy that reaches only a wrongly re-founded machine would then stay on it. It needs evidence of the restore.

**Tests.** `TestMembershipIsReadWithTheTokenOfAnOpenStream`; `TestProxyFollowsARestoreToOneMember` is an expected failure.
