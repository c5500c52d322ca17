# Bug 2624: a separate intermediate peer authority gets bugs 1509 and 2280

- **Found by** a model tester. It is the cost of the fix of [bug 2570](bug-2570-peer-authority-below-the-clients.md), which stays because that bug gave away all data.
- **Symptom.** `--peer-trusted-ca-file` has only an intermediate. A member that was down while both peers were replaced rejected them, and the error said that their certificates are valid for clients.
- **Cause.** Without the root, the member cannot tell whether a client authority is above it.
- **Change.** The error says "may", and advises adding the chain, after which the member rejoins. The README lists the rejection under bugs 1509 and 2280, whose expected failures show it.
