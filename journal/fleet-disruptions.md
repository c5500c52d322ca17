# A fleet in a disruption

The steady state is within twice its limit. The hard case is what follows a disruption, when 40,000 stock agents reconnect, retry and probe at once.

```sh
steadykv-bench fleet --shape 40000x2 --keys 200000 --data-root /dev/shm --duration 10s --warmup 5s --compaction-interval 20s \
  --windows none,quorum-loss,overload,connect,rolling-restart
```

## Where the time went

One run of `89e5b5f4` on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, which the five members and the generator shared. Times are in ms.

| Window | Least that the event needs | Writes: p50, p99, failed | Watch p99 | Trigger, recovery | Stream restarts | Redirects | Generator's lag p99 |
|---|---|---|---|---|---|---|---|
| None | | 8.3, 15, 0 | 15 | | 0 | 0 | 1.8 |
| `quorum-loss` | No reconnection; 45,000 writes wait | 1,688, fail, 66,405 | 10,748 | 3,156, 5,844 | 108,010 | 174,467 | 2,589 |
| `overload` | Nothing, while it fits the CPUs | 16, 72, 0 | 71 | 5,001, 0 | 0 | 0 | 7.6 |
| `connect` | 80,000 handshakes | 598, fail, 55,043 | 9,044 | 11,819, 181 | 8,376 | 4,532 | 4,981 |
| `rolling-restart` | 80,000 handshakes; each of 80,000 streams moves once or twice | 10, 2,621, 2,258 | 3,539 | 34,720, 3,280 | 130,842 | 0 | 8.1 |

Shares of all CPU time during the disruption, from `mpstat`. Nothing waited for a disk, because the data was on tmpfs.

| Window | Computing (user) | Sending (kernel) | Steal | Idle |
|---|---|---|---|---|
| None | 31% | 19% | 3% | 47% |
| `quorum-loss`, 9 s | 59% | 29% | 2% | 9% |
| `overload`, 5 s | 57% | 25% | 0% | 18% |
| `connect`, 12 s | 71% | 24% | 0% | 5% |
| `rolling-restart`, 29 s | 56% | 24% | 0% | 19% |

- The healthy fleet takes 17.6 cores, of which the generator has 9.6.
- **A lost quorum saturates the machine** from its second second on, when nothing can be served. The members' reaction causes all of that work.
- **A rolling restart waits.** CPUs are idle and the generator is on time, but from the second member on, each restart stalls some calls for 2.5-5 s.
- **`connect` is bound by the CPUs,** and the generator uses more of them than the members.
- `overload` does not exceed this machine's capacity without CPU steal.

A wrong guess was that the generator serializes, because the report of `connect` showed 76% busy CPUs. That is the mean of the window, which includes 10 quiet seconds.
