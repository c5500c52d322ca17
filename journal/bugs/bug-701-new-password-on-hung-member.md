# Bug 701: after a password change, a member with a hung disk delayed calls with a JWT by 7 s

- **Found by** a model tester. The claim `credential_id` of bug 211 had caused it.
- **Cause.** Before it relayed a watch or ran a Lock, the member confirmed its denial of the user with a read that it could not apply.
- **Fix.** It needs only the token's signature and expiry there; its upstream checks the user.
- **Test.** `TestRelayAcceptsJWTOfAPasswordThatItHasNotApplied`.
- **Second fix.** `Status`, `Defragment`, `Hash` and `HashKV` are not forwarded, and failed with such a token, or that of a user who was created during the hang.
  If a member that cannot serve denies such a call, it now makes a linearizable read on a peer with the caller's credentials, which needs the same permission (`api/auth_peer.go`).
- **Tests.** `TestStatusAcceptsJWTOfAnUnappliedPassword`, which also checks two denials, and `TestDefragmentAcceptsJWTOfAnUnappliedPassword`.
- **Cost.** Each such denial takes one call to a peer, of at most 3 s.
