# What a slow member does with its clients

**Problem.** Stock clients send a fifth of their requests to the slow member. Prototype measurements with clientv3 showed
one error that makes it retry a write on its next endpoint with no failure and no duplicate: `Unavailable` with the text
`there is no connection available`. But a client with one endpoint, as in kubeadm's stacked layout, retries on the same
member 100 times and then fails, and other languages' clients do not retry at all.

**The first plan** had two behaviours: serve, or redirect when lagging. Two faults break it.

- A disk that hangs for good fills the buffer of unsynced entries in 8 to 20 s at the reference load. The member then
  stops receiving entries, and a one-endpoint client would fail for good although the links are fine.
- A member behind 200 ms of delay must shed multi-endpoint clients to keep p99, but a member at a distant site would then
  never serve its own local clients.

**Choice.** Five modes (`internal/node/replica/mode.go`). `forward` proxies to a peer, and starts at 75% of the buffer so that
writes in flight still finish locally. The two `deflect` modes redirect only clients that evidently have another endpoint.
Proxying was rejected as the general answer: under a bandwidth cap or during a catch-up it loads the very link that is short.

**Lag is relative.** It is the time since a quorum of peers reported an applied index that this member has not reached.
Lag against the leader's commit index would make all five members end their watch streams at once after one large range
delete. With the relative measure only a minority can lag.

Calls move at 40 ms of lag, but streams only at 500 ms, because moving a stream recreates its watches one by one.

## Overload

On five machines whose links could not carry the leader's traffic (4 x 31 MB/s), the first version collapsed: the leader
queued up to 16 MiB for each follower, its heartbeats were late behind them, and each of four elections sent every pending
write again. 59-66% of writes failed in two of three 8 s runs. Each member now keeps at most 4 MiB of writes in flight, holds the
rest, and sheds new ones once the oldest has waited 1 s. The next three runs on those machines failed no write.

That window was then too strict for slow disks. In a healthy reference run, commits paused for up to 620 ms for some seconds
while reads stayed fast, apparently because the device that all five members share had stalled. At one window for each sync, the
members shed 29,594 writes. Entries that await the local disk have left the network, so they now widen the window, by up to 64 MiB.

## Two stalls that the fault injection could not show

- **Logging.** The consensus loop logs a handoff exactly when the disk stalls, and the log is often on that disk. No
  injected fault delays standard error, so only reading found it. Lines now pass through a bounded queue.
- **A killed member's sockets.** SIGKILL of one member failed 2,664-3,607 writes, a second of its share, although only about
  30 were in flight. The kernel frees a process's memory before it closes its sockets: 0.82 s for 4 GB in small pages, and
  0.03 s in huge pages. Values are now in huge pages that a goroutine populates ahead of use, and the next such kill failed 596.
  The rest is probably the Go heap.

## A longer deflection under loss

A member with lossy links deflects calls for 10 s after it lags. A local imitation (30% loss, a 6 ms round trip shaped in the process) showed no gain,
46 against 44-46 ms, because the member hardly ever lagged. Separate machines did; see [lossy-follower.md](lossy-follower.md).

## Forwarded streams must come back

In a 27-minute series of faults on one cluster, watch p99 was 20-71 ms and CPU 0.60-0.69 ms a write before the `disk-hang` rows, and 54-105 ms (once
4 s) and 0.73-0.76 ms after them. A stream that opened in `forward` stayed proxied after the member had recovered, so it depended on two
members and on a TCP connection between them. The tests ended while the disk still hung. A recovered member now requests progress on each forwarded
stream and ends it. That this explains the whole drift is likely but not measured.

## A diversion failed callers that cannot retry

When its links stall for some milliseconds, a deflecting member redirects the requests that it has not sent yet. The
replica does not know their callers, so the JSON gateway, `/readyz` and clients other than clientv3 got that error too. Two
server tests each failed once that way on loaded CPUs, just after their clusters formed. No fault test had used such a
caller on the faulty member. The API now repeats their requests for up to a second, while the member still serves.
