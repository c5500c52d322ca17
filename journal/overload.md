# Overload

## Problem

The replica sheds writes after 1 s in its queue, and the API above 20,000 calls in flight. Neither helps when the CPU is
the bottleneck, because the queue is then the Go scheduler's, which has no priorities. The reader of each full socket
uses a whole 10 ms time slice and starts hundreds of handlers, and heartbeats wait behind all of them.

On one machine the generator saturates before the cluster does, which hid this. The test therefore gives each of five
members `GOMAXPROCS=1` and offers 40,000-45,000 writes/s of 4 KB for 5-8 s, without a ramp. That cluster sustains at
least 14,000.

## Options

| Variant | Runs | Committed per second | Leader changes | Peak RSS |
|---|---|---|---|---|
| No guard | 2 | 1,800-4,600 | 3-6; most writes timed out | 1.7-2.1 GB |
| Handlers refuse above 1,024 calls per processor | 9 | 2,000-7,500 | 0-4 | 0.9-1.0 GB |
| The same at 384, without the ping deferral | 3 | 5,400-14,700 | 0-3, some by election timeout | 0.9-1.0 GB |
| Readers refuse and yield, above 512 | 3 | 5,000-9,900 | 0-1 | 0.8-1.0 GB |
| Readers refuse and yield, above 1,024 (chosen) | 3 | 4,900-9,200 | 1 | 0.9-1.0 GB |

No run lost a lease. The host was noisy in four of the last six runs.

The first guess, that a bound on admitted calls would suffice, was wrong: the refusals alone saturated the processor.
A refusal now happens on the connection's reader and starts no goroutine, and a reader with a backlog yields after
each 32 KiB.

The bound applies only after 100 ms in which more than a tenth of the runnable goroutines waited over 4 ms. Calls that
wait for a disk or an election use no CPU, and shedding them would turn a masked fault into failed writes. That 100 ms
condition was added after the table; [performance.md](../docs/performance.md) has the final figures.

## Open

- The remaining leader change coincides with a `send_backlog` verdict. Health measures CPU wait by the lateness of ticks,
  which probably understates the run queue, because a goroutine woken by a timer runs next. Passing the congestion
  signal to health should prevent the handoff, but must not suppress one for a link that is really too slow.
- Throughput under overload is well below the capacity. Members that lag redirect calls, which adds load.
