# Bug 1640: a burst of scrapes lost most of its connections (fixed)

**Found by** a model tester of the fix of bug 1269, on real processes. No release has it.

**Symptom.** Of 300 concurrent scrapes with TLS on a loaded machine, 31 to 62% were reset. 0.5.0 lost none.

**Cause.** The idle timeout ran from the accept, so it included the wait for a handshake slot, a processor or the handler. Any backlog of 0.5 s shortened it to 50 ms,
also one of ordinary clients. A client URL without descriptors closed handshakes that had waited for a slot for 1 s.

**Fix.** Only the time that a socket blocks in `Read` or `Write` counts, and each completed `Write` starts the count again. A socket with unread data stays open.
The 50 ms apply only after 16 more evictions than ordinary closes, and a connection with keep-alive does not count for that.

| Rejected | Reason |
|---|---|
| Start the count again at each received byte | A client that sends single bytes would keep its descriptor. |
| Always 0.5 s | A flood would leave at 64 connections per second, and probes behind it would time out. |
| 50 ms only before the first byte | It leaves floods of incomplete headers, and of connections that are silent after their handshake. |

**Cost.** Two uses of a mutex for each read and write of a handshake or of HTTP/1, and an atomic load for those of HTTP/2. 32 slow handlers delay a probe, as in 0.5.0.

**Tests.** `frontend.TestHandshakeThatWaitsForTheServerIsNotEvicted`, on both kinds of URL, and `TestMetricsURLEvictsOnlyConnectionsWhoseClientsStall` fail without the fix.
