# Bug 777: a member that had just restarted refused a valid simple token if the call's timeout was short

- **Found by** a model tester. It is a remainder of bugs 685 and 700, and 04687cf has it too.
- **Symptom.** Calls with a timeout of 100 ms got `invalid auth token` 7 or 8 times per restart, although the token was in constant use on another member.
- **Cause.** The wait for the peers' uses ended at half of the call's timeout, and the token was then refused.
- **Fix.** A call that waits starts the fetch from the peers at once, instead of up to 500 ms later. If they have not answered by half of its timeout, clientv3 and a proxy are redirected,
  so that a client with a password still has time to log in elsewhere. Any other call waits until its deadline. A peer counts as read only at the end of its list,
  which takes three responses for 19,000 tokens. A process that was paused for 2 s waits like one that was unavailable.
- **Tests.** `TestRestartedMemberAcceptsTokenWithAShortTimeout`, `TestRestartedMemberAcceptsTokenOfClientV3WithAShortTimeout` and `api/token_imports_test.go`.
- **Cost.** For 3 s after a start or an outage, a call with a token that has really expired can time out instead of being refused, if a peer is heard but does not answer.
