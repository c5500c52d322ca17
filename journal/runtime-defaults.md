# GOMAXPROCS and the collector after the fleet's rewrite

## Problem

In 0.2.0, a fleet's member collected every 4-15 s, often on three of eight processors, and shed calls beside idle cores. It now
allocates 10 MB/s and has a few hundred goroutines, so each earlier setting had to show its gain again. All figures are from 8-core virtual
machines with varying steal; none is from a larger machine.

## Processors

Five members on one machine, few connections, 4,500 writes/s, three alternating runs of 8 s:

| Setting | CPU per write, ms | Write p99, ms | Write p99 on a noisier machine |
|---|---|---|---|
| Adaptive | 0.66, 0.59, 0.67 | 12.7, 11.5, 12.5 | 28, 17, 22 |
| `GOMAXPROCS=8` | 0.68, 0.70, 0.77 | 12.9, 20.0, 16.6 | 52, 16, 18 |
| The same without a ballast | 0.69, 0.71, 0.74 | 15.5, 13.7, 13.4 | 24, 17, 32 |

Under 19,000 agents on separate machines, a member used 1.13 cores with the adaptive count and 1.35 with eight and `GOGC=400`, in one run each. Switching between
the two counts every 5 s under 40,000 agents showed no difference in p99.

Commit `11a79be` deleted the adaptive count, on the wrong guess that pollers had made it useless. It is back, but congestion now gets all processors
in one step, which precedes any shedding. Calls are also not shed while the last sample found an idle processor. That rule's own gain was not
isolated: three times the fleet's load still sheds calls on machines that are a third idle on average.

## The collector

- **The early collector is deleted.** It applied from 5,000 goroutines. A steady fleet has 230-1,150, and few connections had shown no gain before.
- **The ballast shows no gain in latency** above. It remains as the way to give the collector headroom that follows the memory limit. A `GOMEMLIMIT`
  would collect continuously once large responses took the live heap to it.

| Growth between collections | RSS at 2 million keys, after overloads |
|---|---|
| The live heap plus 1 GiB | 7.4-9.1 GB, with 19,000 connections |
| A third of it plus 512 MiB (chosen) | 6.7-6.8 GB at the peak, with 16,000 |

Values take 4.3 GB of that. A burst leaves up to 1 GB of pooled buffers live, which `GOGC=100` doubled.

## Rules and limits at 0cbe9992

### Process

| Subject | Behavior |
|---|---|
| SIGTERM, SIGINT | The member hands off leadership, closes its listeners, [moves its clients](../docs/internals/routing.md#serving-modes) within 6 s, waits up to 8 s in all for calls in flight and exits with status 0. A second signal exits at once. |
| systemd | With `Type=notify` it reports readiness once it has a leader and serves, and extends the start timeout until then. `WatchdogSec` restarts a hung process, but not one with a hung disk or without a quorum. |
| Page faults | The executable is always kept in memory. With swap, all memory is locked, given `CAP_IPC_LOCK` or an unlimited `RLIMIT_MEMLOCK`; `--memory-mlock` requires that. |
| `GOMAXPROCS` | Unless set, it follows the load from 3 up to the CPUs, the container limit or 16, and takes them all once goroutines queue. It is 1 while a starved member drains, and while one suffices and no long computation runs. |
| `GOGC`, `GOMEMLIMIT` | Unless one is set, the Go heap grows between collections by a third of its live size plus a sixteenth of the cgroup's limit or of the RAM, at most 512 MiB. `go_memstats_heap_*` includes three times the latter, which is never resident. It is collected sooner once it nears the store's share of the memory. |
| New connections | Each listener accepts at most 4,000 a second, and [fewer](../docs/internals/architecture.md#goroutines) while the CPU is congested. |
| Open files | The soft limit is raised to the hard limit. |
