# Bug 1910: an isolated member held clients that shared an address with others

- **Found by** a model tester, in the first version of the [hold](../quorum-loss.md).
- **Symptom.** 400 clients had only the isolated member, and 50 on the same address had all five. For 20 s the latter failed 7% of their calls, got events 5 s late, and lost a lease.
- **Cause.** The members count connections by address and certificate, so both kinds were one group, whose trials nearly all returned.
- **Fix.** A client is held only if at most four connections have its identity, and each peer has as many or none. A connection that no peer could have reported yet is not held, nor is one whose own trial has left.
- **Test.** `TestClientIsKnownOnlyIfItsPeersAreCertain`. The tester's script now shows no hold and no failed call.
- **Cost.** A fleet on one address without client certificates reacts to a lost quorum as in 0.5.0.
