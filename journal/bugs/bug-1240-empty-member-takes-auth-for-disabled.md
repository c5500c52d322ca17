# Bug 1240: an importing member took auth for disabled (fixed)

- **Found by** a model reviewer and a model tester. A member with an empty directory served `top` without credentials, named prefixes and addresses in its metrics, and logged administrative requests without their user.
- **Cause.** Each of those places asked the member's own auth state, and an empty state says "disabled".
- **Fix.** None of them asks that any more. `top` waits for the current auth state ([bug 1244](bug-1244-outdated-auth-state.md)), and metrics never have names ([bug 1241](bug-1241-names-without-credentials.md)).
  The peer that serves a forwarded administrative request logs it too, with the verified user and the client's address.
- **Cost.** A forwarded administrative request has two log lines. Logging only on the peer would leave none beside release 0.5.0.
- **Test.** `auth.TestEmptyMemberRevealsNothingAndItsRequestsAreLogged`.
