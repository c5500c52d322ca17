# Bug 669: clients of a DNS name alternate between two cut-off members (open)

- **Found by** a model tester, beside bug 629.
- **Symptom.** With the name's first two of five members partitioned together, watches were silent for 17-30 s and renewed 10 s leases expired.
- **Cause.** Each refuses connections in its own rounds, and the dialer always starts at the first address.
- **Open.** No fix was built. Rounds at the same wall-clock times would help, but would close all members at once in an outage.
- **Test.** `TestClientOfANameLeavesTwoCutOffMembers` is an expected failure.
