# CPU of the write path

## Roofline

Estimates for one compare-and-swap of 4 KB on five members, with two watch events. The unit costs are prototype
measurements on the same kind of VM, with a saturated process.

| Stage | Unit cost, µs | Times | Sum, µs |
|---|---|---|---|
| gRPC call | 21-30 | 1 | 25 |
| Compression | 6 | 1 | 6 |
| Index, arena and log (5 and 9) | 14 | 5 | 70 |
| Decompression for a watch | 3 | 3 | 9 |
| Watch event on its own packet | 9 | 2 | 18 |
| Replication and sync | shared by a batch, not estimated | | |
| **Floor with grpc-go** | | | **about 130** |

The saturated cluster measures 0.30 ms at 4 KB and 0.15 ms at 256 B. The applier is sequential, so 14 µs caps a member
near 70,000 such writes per second on any number of cores. The latency floor is the third fastest of five syncs, plus
the wait for the sync in progress.

## What each change gained

Five members and the generator on one 32-core VM, 50,000 keys, 15,000 writes/s, 30,000 watches on 200 connections, fsync
p50 2 ms and p99 8 ms. Three alternating runs of 5 s. Each row includes those above it.

| Variant | CPU ms per write | Write p99, ms | Generator cores |
|---|---|---|---|
| Before, `GOMAXPROCS=8` | 0.734, 0.663, 0.644 | 19.5, 13.2, 12.9 | 6.1-7.1 |
| Buffer pool, shared entry data, joint dispatch | 0.635, 0.628, 0.602 | 13.2, 13.3, 12.9 | 5.8-6.2 |
| Deferred bandwidth pings | 0.522, 0.525, 0.479 | 13.1, 13.3, 12.8 | 4.4-4.8 |
| Adaptive `GOMAXPROCS` (as built) | 0.451, 0.426, 0.406 | 14.6, 13.7, 14.8 | 4.2-4.7 |
| Fixed `GOMAXPROCS=2` instead (rejected) | 0.399, 0.360, 0.345 | 22.0, 20.0, 17.7 | 4.0-4.7 |

- **Three small changes, 5% together, not measured apart.** gRPC's default pool clears 1 MiB for every message above
  32 KiB. The leader copied each entry once per follower. The applier woke the dispatcher after every entry.
- **Bandwidth pings, 18%.** A grpc-go client answers each DATA frame with a WINDOW_UPDATE and a PING unless a ping is
  outstanding. Every response and watch event therefore cost the server a read, a write and two wake-ups more. The
  server now withholds that ping until the client has received 256 KiB. It also saves the clients a quarter of their CPU.
  A bulk transfer releases the ping at once, so its window still grows. Delaying only the write of the answer was
  considered: it saves the write, but each response still causes a ping.
- **Adaptive processor count, 16%, for 1.3 ms of p99.** The Go scheduler wakes a thread for a runnable goroutine
  whenever a processor is idle. The count now keeps utilization below 70%, doubles on scheduling delay, and is at least
  3. With 2, one list or collection takes half of the member. `GOMAXPROCS=8` restores the lower p99.

One 5 s run per fault at 10,000 writes/s, `v0.1.0` against the pool, the pings and the processor count. The host was
noisier for `v0.1.0`. Write p99 was 16.0 and 14.3 ms with a stalling leader disk, 15.7 and 15.2 ms with 30% peer loss, and
2,064 and 324 ms with two busy processes per CPU. With 30% loss on the leader's client link too, it was 34 and 25 ms, with
5 and 46 failed writes. A later pair without and with the ping deferral had 66 and 7 failed writes, so that count is
noise at this sample size, and an effect of the deferral on lossy client links is neither shown nor excluded.

## What gained little

**Lists.** 100,000 keys of 4 KB in pages of 10,000 took 2,044 ms, like etcd's 2,065. Sending values without a copy gave
1,836 ms (one run each). The guess that the server was the bottleneck was wrong. In a profile it decompressed and
collected for about 0.6 s of a list, while the stock client spent more than that on copying and decoding each 40 MB page.

## Not tried

- A bound on the bytes of unary responses that clients have not read.

## Sustained rates

Short steps overstate both servers. At `9213f0e`, random 4 KB values passed 3 s at 38,000 writes/s with a p99 of 18-32 ms,
and then failed over 60 s at 38,000 and at 33,440 in all three runs. They passed at 27,000 on a fresh cluster. etcd failed
every 60 s run that it finished at its best rate for 3 s. [Performance](figures/performance.md#write-rate) has the figures.

An earlier failure at 50,000 compressible writes/s was CPU saturation ([log-as-store.md](log-as-store.md#maintenance-under-load)).
These results have no known cause:

- The failures with random values. Five members then write about 700 MB/s to one disk, but the disk was not monitored.
- One of three runs with compressible 4 KB values had a p99 of 266 ms at 38,000 and 299 ms at 33,440, with 20 of 32 cores in use.
- At the reference load, two of three runs had a p99 of 27 ms and one had 13 ms. `v0.1.0` had 17, 13 and 13 ms on 70% more CPU.
  Three runs do not tell a regression from noise.

## The generator's collections

At the reference load on tmpfs, 1,038 of 450,415 writes took over 15 ms. Of those, 930 overlapped one of the generator's two garbage
collections, 97 a checkpoint, and one a member's collection. The generator's collections, every 10 to 15 s, thus delay about 0.2% of the
writes by up to 55 ms, and often set the worst second of a run.

Collecting every 2 s, far below the heap goal, removed the assists but not the stall: each collection still delayed requests by about 25 ms,
probably because idle mark workers do not run timers. That was worse, and was not kept.
