# Bug 669: clients of a DNS name alternate between two cut-off members

- **Found by** a model tester, beside bug 629.
- **Symptom.** With the name's first two of five members partitioned together, watches were silent for 17-30 s and renewed 10 s leases expired.
- **Cause.** Each refuses connections in its own rounds, and the dialer always starts at the first address.
- **Fix.** A member that has had no route for 0.5 s starts a round at the first call of a new connection of a name, while the previous member still refuses.
  A round lasts 0.8 s instead of 0.5 s, because clientv3 reopens a keepalive stream after 0.5 s. These rounds have a doubling schedule of their own:
  with a shared one, two members' rounds drifted apart, and some of 150 clients were silent for 25 s in one of four runs.
- **Rejected.** Rounds at the same wall-clock times need equal clocks, and a member would have to refuse without having any such client.
- **Measured.** With the first two of five members partitioned together for about 25 s, and 150 clients with watches and 100 leases of 10 s, on a saturated machine:
  before, one run lost 10 leases and had clients that were silent throughout. Four runs with the fix lost none, and the longest silence was 5-10 s.
- **Cost.** Up to twice as many rounds, each 0.3 s longer. If all members are cut off from each other, all can refuse at once, and a client then waits for gRPC's first backoff of 1 s.
- **Test.** `TestClientOfANameLeavesTwoCutOffMembers` fails without the fix.
