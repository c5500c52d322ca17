# Bug 1620: a host whose logins timed out got no further turn at bcrypt (fixed)

- **Found by** a model tester, as a regression of bug 1247's fix. Of 300 users behind one address, 45 logged in, and then none for 70 s. No release has it.
- **Cause.** Each call took the host's next round number, and one that timed out did not return it. Retries therefore moved the host's rounds ahead faster than bcrypt served them.
- **Fix.** The numbers are gone. Each host has a queue, and the hosts rotate.
- **Test.** `auth.TestCallsThatTimeOutCostTheirAddressNoTurns`.
