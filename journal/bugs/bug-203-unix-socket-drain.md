# Bug 203: a drain crashed a member with a client on its Unix socket

- **Found by** the model tester `contracts`.
- **Cause:** the drain took the socket's file name for a DNS name of several servers, and asserted that the listener has a TCP address.
- **Fix:** a client of a Unix socket never counts as indirect, since only this server has that path.
- **Test:** `TestDrainKeepsServingTheClientsOfAUnixSocket`, with and without TLS, on the frontend that members and proxies share.
- **Cost:** none.
