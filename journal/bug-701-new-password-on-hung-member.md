# Bug 701: after a password change, a member with a hung disk delayed calls with a JWT by 7 s

- **Found by** a model tester. The claim `credential_id` of bug 211 had caused it.
- **Cause.** Before it relayed a watch or ran a Lock, the member confirmed its denial of the user with a read that it could not apply.
- **Fix.** It needs only the token's signature and expiry there; its upstream checks the user.
- **Test.** `TestRelayAcceptsJWTOfAPasswordThatItHasNotApplied`.
- **Open.** `Status` and `Defragment` are not forwarded, and fail with such a token, as they do for a user that was created during the hang: `TestStatusAcceptsJWTOfAnUnappliedPassword`.
  By its own state the member cannot distinguish that token from one of a history that a restore discarded. The claim stays, because a token that survives a password change is worse.
