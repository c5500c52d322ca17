# Bug 777: a member that has just restarted refuses a valid simple token if the call's timeout is short

- **Found by** a model tester. It is a remainder of bugs 685 and 700, and 04687cf has it too.
- **Symptom.** Calls with a timeout of 100 ms got `invalid auth token` 7 or 8 times per restart, although the token was in constant use on another member.
- **Cause.** The wait for the peers' uses ended at half of the call's timeout, and the token was then refused.
- **Fix, in part.** A direct call from a client other than clientv3 waits until its deadline, and then times out. The bound of 3 s after a start or an outage stays.
- **Test.** `TestRestartedMemberAcceptsTokenWithAShortTimeout`.
- **Cost.** Within those 3 s, such a call with a token that has really expired can time out instead of being refused.
- **Still open** for clientv3 and for calls through a proxy, which does not mark clientv3's unary calls. clientv3 with a password logs in and repeats the call in the other half of its timeout,
  so a full wait would fail calls that succeed today. That change was not tried. A clientv3 with `Config.Token`, or another client behind a proxy, still sees the refusal.
  `TestRestartedMemberAcceptsTokenOfClientV3WithAShortTimeout` is the expected failure.
