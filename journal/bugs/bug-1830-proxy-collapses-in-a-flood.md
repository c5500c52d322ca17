# Bug 1830: a flood over hundreds of connections stops the proxy

- **Found by** a model, with `steadykv-bench flood`. It is a regression of the fix of [bug 1211](bug-1211-cancellation-on-another-connection.md), and 0.5.0 does not have it.
- **Symptom.** Beside small puts at five times the capacity, the proxy served 1-2% of that, and nearly every call of the other clients failed until the flood had ended.
- **Cause.** Before each write the proxy lists all sockets with input, and asks the kernel for the unread bytes of each. That took 75% of its CPU time. The slower it got, the more sockets had input.
  Only writes that scanned at the same time shared a scan, which on one processor is none.
- **Fix.** Any scan that began after a write was open serves that write, and a scan of over 64 sockets delays the next by ten times its cost. The wait is no part of the latency that sizes the gate's window.
  A write in the gate's queue counts as unread: it delays no other write, and scans again when it leaves.
- **Tests.** `frontend.TestWritesThatWereOpenBeforeAScanShareIt` and `TestSuspendedWriteDelaysNoOtherAndWaitsForItsOwnCancellation`. The pause between scans has no test.

One member and one proxy had one CPU each, on a shared machine. A cell has the served share of a fixed capacity (13,000 calls/s with 2,000 connections, otherwise 16,000), and the other clients' write p99 in ms, for each run of 4 s.

| Code | 5 connections | 500 | 2,000 |
|---|---|---|---|
| 0.5.0 | 1.14, 99 | 0.61, 205 | 0.68, 205 |
| Before | 0.80, 104 | 0.02, failed | 0.01, failed |
| Shared and paced scans | | | 0.18, 190 calls failed |
| Also without the wait in the window's latency | | | 0.33, 967 |
| The same, and reads are delayed by 80 or 200 ms beside open writes | | | 0.21, 770; 0.13, 427 calls failed |
| **Queued writes count as unread, instead** | 0.81, 125 | 0.31, 287 | 0.20, 381; 0.17, 442 |

**It remains slower than 0.5.0,** which is part of bug 1515. The last design was chosen for the other clients' latency. A connection with a write in flight must be read at once, so its rejections share no read
and no write. Reading and writing the sockets took 43% of the proxy's time, and the scans 13%.
