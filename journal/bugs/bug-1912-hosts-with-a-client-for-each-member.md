# Bug 1912: an isolated member holds clients beside hosts that have one client for each member (open)

- **Found by** a model tester, as the remainder of [bug 1910](bug-1910-hold-behind-a-shared-address.md).
- **Symptom.** 300 addresses had five clients each, one for each member. On one isolated member, 100 ordinary clients with all endpoints failed 108 calls in 20 s, lost 6 leases of 5 s and got no event. Without holds, 2 calls failed.
- **Cause.** Such a host looks like one client with all endpoints, so both kinds are one group, and the trials of the majority return.
- **Tried.** Grouping a connection by its endpoint check first. The tester's script still failed about 105 calls, so it was dropped.
- **Bounded.** An open watch is now held for 10 s instead of 20.
- **Not tried.** A trial that proves a passage through another member, such as a read that gets `REFUSED_STREAM` and must not return at once.
- **Test.** `TestClientLeavesAnIsolatedMemberBesideHostsWithAClientForEachMember` is an expected failure.
