# The order of abandoned writes

## Problem

A follower loses its peer links for 1.5 s, and its clients time out after 1 s and write again elsewhere. The link then delivers the first writes.
Without the design below, 20 of 20 retaken locks had two holders, and acknowledged puts were overwritten ([bug 747](bugs/bug-747-timed-out-write-is-appended-late.md)).

## Direct clients: a deadline for each command

No leader appends a command after its deadline. That suffices across terms: an entry never commits behind one that was appended later.

| Option | Result |
|---|---|
| A batch has its latest deadline | Tried for 0.4.0: 14 of 60 puts were still late beside puts with longer deadlines |
| A batch has its earliest deadline, or one batch for each deadline | Not built. One client with a short timeout would delay all others, or split their batches |
| The entry has the deadlines and the append time, and appliers skip | Not built. It costs log bytes, and the leader's time would lie outside the proposer's checksum |
| **The frame has the deadlines, and the leader replaces expired commands** | Chosen: 8 bytes for each command on the way to the leader, and none in the log. Only a batch with an expired command is encoded again |

The member proposes a skipped command again while its caller waits. So a deadline that is too early costs one commit and fails nothing, and a follower without
a clock sample need not wait: its deadlines count as expired, and the leader answers with its clock.

Three hops restarted the timeout, and now pass the deadline itself: a forward to a peer, the in-process connection of the gateway and the lock service,
and the gateway's wait for a processor. The time of a `Step` was unsound too. It is read before the input is taken, so a pause in between made both a sample and an append look
earlier than they were. Both now read the clock again.

An independent test, by a model, found a fourth: a write above 256 KiB waited under `context.WithoutCancel`, to keep its memory reserved, and that drops the deadline too.

The conversion allows for clocks whose rates differ by 1%, so a write must reach the leader within 99% of its timeout. The latest sample is used rather than the
best one, which would keep the error of a stopped clock for minutes.

## The proxy: a fence

| Option | Result |
|---|---|
| Retire the abandoned request ID before the next write | Not built. Each later write waits for a read and a commit, most often during an overload, and auth changes have no ID |
| An epoch that each abandonment raises | Not built. Under frequent timeouts it refuses every write that is reordered, however young |
| **A number for each copy, and a floor** | Chosen. Later writes carry the highest abandoned number, and the state machine refuses numbers up to it. Nothing waits, and only a write that is older than an abandoned one can be refused. It costs about 23 bytes in each entry's command |

The floor lives in one slot of the proxy's first session, so no stored format changes. A refused write is sent again with a number far ahead, or frequent cancellations could starve it.
The floor rises while the proxy parses the client's RST_STREAM, because the next call's goroutine can run before the canceled one's.
Without the fence, a healthy cluster let 14 canceled puts overwrite their successors in 3 s (`TestFrequentCancellationsKeepTheOrderAndStarveNoWrite`).

The simulator refuted one rule, in 1 of 2,500 seeds. The proxy dropped a session after `Unimplemented` too, and so moved its fence while the old writes were still valid. Only an eviction moves it now.

A first test passed without the fence. Its later writes ran concurrently and reused the abandoned writes' request slots, which refuses those too.

## Calls that wait in a socket

An independent test, by a model, found two more ways past both designs. In each, the kernel had the cancellation and the process had not read it.

**A paused member** counted each deadline from its read after the pause. With one call on a connection the RST_STREAM came in the same read. With megabytes of calls before it,
2,634 of 3,000 timed-out puts overwrote acknowledged ones.

| Option | Result |
|---|---|
| The kernel's receive timestamp | Not built. It is that of the latest segment, and most of the backlog is in the client's socket |
| Count from the start of the pause | Not built. It fails calls that were sent just before the pause ended |
| **A PING before the call starts** | Chosen: 0 of 3,000. It costs a connection one round trip for each pause, and only if a write's timeout is below twice the pause. A timer of 20 ms finds the pauses |

In 0.5.0, a call that was still awaited after the pause kept a deadline that was late by up to that pause ([bug 1210](bugs/bug-1210-pause-extends-a-deadline.md)). A first version kept the longest recent pause, and so missed a shorter one after it.
The time in which a starved member leaves its sockets unread counts as a pause too. That follows from the code; three attempts on real processes found no late write without it.

**An HTTP/1 client** cancels by closing its connection, and writes again on another. Through the proxy, 2 of 2,605 canceled JSON puts overwrote their successors; with the fix, 0 of 13,453.
The connections with a JSON request in progress are in one epoll set, which each new request polls first. Polling each socket would be quadratic. Two HTTP/2 connections are ordered by a wait for their input ([bug 1211](bugs/bug-1211-cancellation-on-another-connection.md)).
These checks covered only one of two HTTP/2 servers ([bug 1208](bugs/bug-1208-second-http2-server.md)).

## What no member can fix

- **A request that the network delays before its arrival.** `grpc-timeout` is a duration, so it has the bytes of a new request.
- **A cancellation or a broken connection,** once the write is in a link. The leader sees what it would see if the caller still waited, and the member cannot tell it sooner than the link delivers the write.
- **A leader whose clock stands still,** as in a suspended machine. It cannot tell that from a prompt delivery.

The proxy closes all three, also [across its restart](bugs/bug-1401-fence-of-a-restarted-proxy.md).
