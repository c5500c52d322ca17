# Stalls during garbage collections

## Problem

In [30 minutes at the target load](where-the-time-goes.md#thirty-minutes), five seconds had a write p99 over 100 ms, each while a member's garbage collection ended.
`GODEBUG=gctrace=1` and an execution trace of a smaller cluster showed why.

- A collection marks for 100-170 ms on three processors, every 13 s. It takes a quarter of them, and the [adaptive count](write-cpu.md) leaves as little as 15% idle, so the member is overloaded meanwhile.
- The policy then asks for more processors, but `runtime.GOMAXPROCS` waits for the end of the collection. In 24 s of trace it waited for 166 ms.
- It waited under the mutex that `ReportStall` and `PrepareLongWork` take. The first late tick therefore stopped the consensus loop for the rest of the collection (43 ms in the trace), and scans stopped too (67 ms).
  On the leader that delayed all five members' writes.

## What is built

- **A goroutine of its own changes the count** (`processors/setter.go`). No caller waits for it, nor does `SetThrottled`, which the consensus loop calls too.
- **The policy starts each collection itself** (`processors/collector.go`), at 85% of the heap's growth, after it has doubled the processors, to at least eight. They return when the collection ends.
  If a burst makes the runtime start first, or the member is throttled or already has all its processors, the collection runs as before. The cost is up to 15% more collections, which take about 1% of the CPU time.

A lower utilization at all times was not tried again: 70% instead of 85% costs a tenth more CPU time.

## Result

Three members on 12 CPUs of a busy machine, each with the target's calls and watches, in alternating runs of 25 s. The guess that the mutex was the whole cause was wrong.

    steadykv-bench run --members 3 --data-root /dev/shm --scale 3 --keys 500000 --leases 200000 --renew-interval 15s --value-size 256 \
      --duration 25s --warmup 1s --baseline-fsync --lean-client --compaction-interval 20s

| Variant | Write p99, ms | Worst second, ms | CPU per write, ms | Steal, % |
|---|---|---|---|---|
| Before | 20.2, 24.3 | 26, 73 | 0.134, 0.133 | 1, 1 |
| The goroutine alone | 18.9, 20.0 | 68, 77 | 0.137, 0.130 | 2, 0 |
| Both (one run) | 18.7 | 23 | 0.132 | 0 |

A time limit ended the sixth run, and no machine was free for more. **One run is weak evidence,** because one of the two old runs had no slow second either. The target load has not been compared before and after.
With 1,500 writes/s, a member's collection began at 2,001 of 2,066 MB on eight processors, as intended.
