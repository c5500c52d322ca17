# Bug 1211: behind the proxy, canceled puts overwrite those of another connection (fixed)

**Found by** two model testers, on real processes.

**Symptom.** A proxy was paused for 0.5 s. One client canceled its puts, and another then wrote the same keys. Canceled puts overwrote 118-1,655 of 9,000-15,000 of those.

**Cause.** The proxy reads each socket on its own. It started the later write, or the canceled one, while the RST_STREAM lay behind other input. A pause only widens that race.

**Fix.** Before the proxy sends a write, it parses the input that has arrived on every connection with an open write (`frontend/input_barrier.go`).
One `epoll_wait` finds those with data in the kernel, and concurrent writes share it. The wait follows the fair gate, so a rejected call does not pay for it.
It includes closed HTTP/1 connections, which gRPC writes did not ask about. After a pause, every write also waits for the PING, which covers the backlog in its client's socket.

| Rejected | Reason |
|---|---|
| Only the PING after a pause | It leaves the race without a pause, and a write that was sent before the pause. |
| Raise the fence for each connection with unparsed input, and never wait | A connection with a permanent backlog would have all its writes refused. |
| Scan the poller's own epoll set | With a timeout of 0, the poller can find that set empty during another thread's scan, and miss an event. |

**Cost.** These figures are from a busy machine, in alternating runs.

- The proxy's CPU time for a put was 37-48 µs before and 40-48 µs after with one connection, and 45-66 and 43-61 µs with 256 (four runs each).
- The reads of a flooding connection are not delayed while it has an open write. Beside a flood of small puts on 500 connections, the proxy served 27,000 calls/s instead of 32,000-33,000.
  The write p99 of the other clients was 84-98 ms instead of 71-98 ms (two runs each).
- A client that keeps sending while 256 KiB of its responses are unread delays other writes by 100 ms. Its open writes then end as timed out.

**What remains.** A cancellation that is still in the client's socket has not reached the proxy. Systems other than Linux have no such wait.

**Tests.** `faults.TestCanceledWriteDoesNotOvertakeOneOfAnotherConnectionToAPausedProxy` fails without the fix. `frontend/input_barrier_linux_test.go` needs no pause.
