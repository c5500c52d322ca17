# Bug 637: a member that could not send kept its clients' streams

- **Found by** a model tester of the clients, in the fixes of bugs 401, 411 and 608.
- **Symptom.** A member's outgoing peer packets were dropped for 25 s. Clients with a password and two endpoints lost 3 to 6 of 9 renewed leases, and their watches were silent. So were a balancer's clients, and a waiting `Lock` did not end.
- **Cause.** The member still heard peers that served, so it selected one as its forwarding target and did not count as blocked.
- **Fix.** A peer whose probes say that it does not hear this member is no forwarding target (`replica/status.go`).
- **Test.** `TestStreamsWithPasswordLeaveMemberThatCannotSend`.
- **Cost.** None known.
