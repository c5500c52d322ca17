# Bug 728: a client with a password lost its lease if two of its three endpoints were cut off

- **Found by** a model tester. It is a remainder of [bug 401](bug-401-streams-stay-on-cut-off-member.md), and etcd has it too.
- **Symptom.** About two thirds of such clients' renewed leases expired, although their third endpoint served.
- **Cause.** The login is repeated until it reaches the healthy member, so the round robin opens the keepalive stream on the next one.
  Each cut-off member left that rotation for 0.8 s, but attempts are 0.5 s apart, so the first had returned before the third attempt.
- **Fix.** After a keepalive stream with a token, the next connections from that address wait 2 s, or until the member has a route. The tester's script then lost none of 40 such leases, against 28.
- **Test.** `TestStreamsWithPasswordLeaveTwoCutOffMembers`.
- **Cost.** While the member is cut off, other gRPC clients on that address connect to it up to 2 s later, so `Status` and a balancer's next attempt are that late.
