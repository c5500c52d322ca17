# Final figures

The rows behind the headline table of [the performance page](../docs/performance.md), which has the commands. Each benchmark ran once, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and 128 GiB.
It had three rounds, and in each the older servers ran before the final code. The final code's generator drove every server. The windows of one server and round share a cluster, in the order of the rows.

Times are in ms, and a pair is p50 / p99, except for the worst second, which is the p99 of writes / watch events. "fail" means that over 1% failed. Memory is the largest member's peak RSS, and lag is the generator's p99.
No run lost a lease or gave a wrong response. Every failed call was rejected with `etcdserver: too many requests`.

## 4,500 writes/s on 300,000 keys

The final code is `c36da682`. Each window lasted 15 s. This was meant as a load that etcd sustains, and in its first window it did not.

| Server and fault | Round | Write | Worst second | Watch event | Renewal | Failed calls | Leader changes | CPU per write | Memory, GB | Steal, % | Lag |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Final, none | 1 | 6.8 / 10.9 | 11.9 / 12.2 | 6.9 / 10.9 | 2.2 / 4.5 | 0 | 0 | 0.918 | 1.6 | 0.0 | 1.3 |
| Final, none | 2 | 7.0 / 11.0 | 14.8 / 14.1 | 7.0 / 11.1 | 2.3 / 4.5 | 0 | 0 | 0.948 | 1.6 | 0.1 | 1.3 |
| Final, none | 3 | 7.0 / 11.3 | 14.6 / 14.2 | 7.1 / 11.4 | 2.3 / 4.5 | 0 | 0 | 0.972 | 1.5 | 0.0 | 1.3 |
| Final, stalls | 1 | 7.3 / 11.9 | 23.8 / 26.1 | 7.3 / 12.0 | 2.4 / 4.7 | 0 | 1 | 0.968 | 1.8 | 0.0 | 1.3 |
| Final, stalls | 2 | 7.3 / 12.0 | 14.0 / 14.1 | 7.3 / 12.0 | 2.4 / 4.7 | 0 | 1 | 0.941 | 1.8 | 0.0 | 1.3 |
| Final, stalls | 3 | 7.3 / 11.9 | 14.0 / 14.1 | 7.3 / 12.0 | 2.4 / 4.7 | 0 | 1 | 0.970 | 1.8 | 0.0 | 1.3 |
| `ce72930`, none | 1 | 7.2 / 12.8 | 21.5 / 22.0 | 7.4 / 13.4 | 2.3 / 5.6 | 0 | 0 | 1.003 | 1.5 | 0.0 | 1.4 |
| `ce72930`, none | 2 | 6.9 / 10.9 | 12.8 / 12.8 | 7.0 / 11.1 | 2.2 / 4.4 | 0 | 0 | 0.873 | 1.5 | 0.0 | 1.3 |
| `ce72930`, none | 3 | 6.9 / 10.9 | 16.0 / 14.5 | 7.0 / 11.0 | 2.2 / 4.5 | 0 | 0 | 0.920 | 1.5 | 0.0 | 1.3 |
| `ce72930`, stalls | 1 | 7.6 / 13.7 | 18.4 / 18.4 | 7.7 / 14.0 | 2.3 / 5.4 | 0 | 1 | 1.008 | 1.7 | 0.0 | 1.4 |
| `ce72930`, stalls | 2 | 7.2 / 12.0 | 18.2 / 18.9 | 7.3 / 12.3 | 2.3 / 4.5 | 0 | 1 | 0.901 | 1.7 | 0.0 | 1.3 |
| `ce72930`, stalls | 3 | 7.2 / 11.8 | 13.3 / 13.4 | 7.3 / 11.9 | 2.3 / 4.6 | 0 | 1 | 0.919 | 1.7 | 0.0 | 1.3 |
| `4d63de0`, none | 1 | 6.7 / 10.9 | 13.3 / 13.2 | 6.8 / 11.0 | 2.1 / 4.4 | 0 | 0 | 1.226 | 1.5 | 0.0 | 1.2 |
| `4d63de0`, none | 2 | 6.8 / 10.8 | 11.6 / 11.6 | 6.9 / 11.0 | 2.2 / 4.5 | 0 | 0 | 1.294 | 1.5 | 0.0 | 1.2 |
| `4d63de0`, none | 3 | 6.8 / 11.0 | 13.8 / 14.0 | 7.0 / 11.3 | 2.3 / 4.7 | 0 | 0 | 1.309 | 1.8 | 0.0 | 1.2 |
| `4d63de0`, stalls | 1 | 6.9 / 11.9 | 13.2 / 13.6 | 7.0 / 12.0 | 2.1 / 4.4 | 0 | 1 | 1.180 | 1.6 | 0.0 | 1.2 |
| `4d63de0`, stalls | 2 | 7.0 / 11.5 | 13.2 / 13.1 | 7.2 / 11.8 | 2.2 / 4.7 | 0 | 1 | 1.280 | 1.6 | 0.0 | 1.2 |
| `4d63de0`, stalls | 3 | 7.0 / 11.8 | 13.3 / 13.7 | 7.1 / 12.0 | 2.2 / 4.7 | 0 | 1 | 1.230 | 1.8 | 0.0 | 1.2 |
| etcd, none | 1 | 27.4 / fail | fail / 1671 | 25.1 / 1638 | 1.6 / 1901 | 5,762 of 67,144 writes | 0 | 2.742 | 7.6 | 0.1 | 1.2 |
| etcd, none | 2 | 20.2 / 299 | 377 / 373 | 20.5 / 307 | 1.3 / 22.3 | 0 | 0 | 2.191 | 8.1 | 0.6 | 1.0 |
| etcd, none | 3 | 18.9 / 35.3 | 38.9 / 37.9 | 18.9 / 35.3 | 1.3 / 15.9 | 0 | 0 | 2.055 | 7.6 | 0.1 | 1.0 |
| etcd, stalls | 1 | 158 / 1032 | 1049 / 1049 | 180 / 1032 | 1.8 / 1065 | 0 | 0 | 1.950 | 7.6 | 0.1 | 1.5 |
| etcd, stalls | 2 | 184 / 1040 | 1081 / 1081 | 223 / 1040 | 2.0 / 1081 | 0 | 0 | 2.057 | 8.6 | 0.8 | 1.3 |
| etcd, stalls | 3 | 164 / 1040 | 1065 / 1065 | 207 / 1040 | 2.1 / 1008 | 0 | 0 | 2.033 | 7.7 | 0.4 | 1.2 |

## The target load and the peak

The final code is `57afafbf`, and `ce72930` had `GOMAXPROCS=6`. Each window lasted 30 s. The clusters with zones ran with `--breakdown`. The peak is 3 million writes in 10 s on loopback, with 2 million keys and no other load.
The error counter of its third round, which presumably includes the warm-up, has 225,563 rejections.

| Server and fault | Round | Write | Worst second | Watch event | Renewal | Failed calls | Leader changes | CPU per write | Memory, GB | Steal, % | Lag |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Final, stalls | 1 | 8.7 / 14.3 | 31.7 / 33.8 | 9.2 / 15.5 | 6.2 / 13.6 | 0 | 1 | 0.180 | 6.1 | 0.1 | 2.2 |
| Final, stalls | 2 | 8.6 / 13.7 | 18.9 / 19.5 | 9.1 / 15.0 | 6.1 / 12.9 | 0 | 1 | 0.174 | 6.1 | 0.0 | 2.0 |
| Final, stalls | 3 | 8.6 / 14.0 | 20.5 / 20.7 | 9.1 / 15.1 | 6.1 / 12.5 | 0 | 1 | 0.171 | 6.1 | 0.0 | 1.9 |
| Final, two lossy members | 1 | 10.0 / 16.1 | 34.8 / 35.8 | 10.6 / 17.2 | 6.8 / 15.0 | 0 | 1 | 0.208 | 6.3 | 0.1 | 2.2 |
| Final, two lossy members | 2 | 9.1 / 14.8 | 40.4 / 39.9 | 9.6 / 15.7 | 6.7 / 14.0 | 0 | 1 | 0.197 | 6.2 | 0.0 | 2.0 |
| Final, two lossy members | 3 | 9.3 / 16.4 | 93.2 / 67.6 | 10.0 / 17.4 | 6.7 / 14.6 | 0 | 1 | 0.203 | 6.3 | 0.0 | 2.0 |
| Final, zones, one stalls | 1 | 12.7 / 22.5 | 35.3 / 35.8 | 13.4 / 23.8 | 10.6 / 17.9 | 0 | 1 | 0.167 | 6.2 | 0.0 | 1.7 |
| Final, zones, one stalls | 2 | 12.7 / 22.8 | 43.0 / 43.0 | 13.1 / 23.6 | 10.6 / 17.7 | 0 | 1 | 0.161 | 6.1 | 0.0 | 1.7 |
| Final, zones, one stalls | 3 | 12.8 / 23.3 | 46.6 / 47.1 | 13.2 / 24.1 | 10.8 / 18.2 | 0 | 1 | 0.168 | 6.1 | 0.1 | 1.8 |
| Final, zones, two lossy members | 1 | 15.7 / 36.9 | 62.0 / 60.9 | 16.3 / 34.8 | 12.9 / 32.3 | 0 | 1 | 0.177 | 6.4 | 0.0 | 1.8 |
| Final, zones, two lossy members | 2 | 13.4 / 36.9 | 172 / 164 | 14.7 / 36.9 | 11.3 / 31.5 | 0 | 1 | 0.184 | 6.3 | 0.0 | 1.7 |
| Final, zones, two lossy members | 3 | 16.1 / 35.3 | 56.8 / 55.8 | 18.2 / 34.3 | 12.8 / 32.0 | 0 | 1 | 0.184 | 6.3 | 0.1 | 1.7 |
| `ce72930`, stalls | 1 | 11.1 / 178 | fail / 2261 | 72.7 / 2130 | 6.3 / 28.7 | 5,829 writes, 1,063 reads | 1 | 0.251 | 6.1 | 0.2 | 3.2 |
| `ce72930`, stalls | 2 | 11.1 / 70.7 | 137 / 2130 | 37.9 / 1720 | 5.8 / 14.5 | 0 | 1 | 0.245 | 6.1 | 0.1 | 2.4 |
| `ce72930`, stalls | 3 | 10.5 / 62.0 | 81.9 / 4260 | 180 / 3867 | 5.7 / 13.2 | 0 | 1 | 0.243 | 6.1 | 0.0 | 2.2 |
| Final, peak | 1 | 16.3 / 81.9 | 100.4 | - | - | 0 | 0 | 0.066 | 2.5 | 0.0 | 3.9 |
| Final, peak | 2 | 38.4 / fail | fail | - | - | 305,696 writes | 0 | 0.074 | 2.6 | 0.2 | 5.8 |
| Final, peak | 3 | 47.6 / fail | fail | - | - | 191,516 writes | 0 | 0.073 | 2.7 | 0.1 | 6.8 |

## The reference load

The final code is `02525ae1`. Each window lasted 20 s. The host took 15-23% of the CPU time during the first round, and not equally from each server, so that round does not compare them.

| Server and fault | Round | Write | Worst second | Watch event | Renewal | Failed calls | Leader changes | CPU per write | Memory, GB | Steal, % | Lag |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Final, stalls | 1 | 11.5 / 37.9 | 79.9 / 82.9 | 12.0 / 42.0 | 4.9 / 17.4 | 0 | 1 | 0.578 | 5.9 | 14.8 | 11.6 |
| Final, stalls | 2 | 7.7 / 12.8 | 21.5 / 21.2 | 7.8 / 13.3 | 2.7 / 5.1 | 0 | 1 | 0.460 | 5.9 | 0.0 | 1.4 |
| Final, stalls | 3 | 7.6 / 12.9 | 20.0 / 20.7 | 7.7 / 13.4 | 2.6 / 5.1 | 0 | 1 | 0.451 | 5.9 | 0.0 | 1.4 |
| Final, loss | 1 | 12.5 / 44.0 | 103 / 97.3 | 12.8 / 45.1 | 5.8 / 26.6 | 0 | 1 | 0.653 | 6.1 | 15.8 | 3.9 |
| Final, loss | 2 | 7.7 / 13.8 | 56.3 / 56.3 | 7.9 / 14.3 | 2.8 / 6.7 | 0 | 1 | 0.525 | 6.0 | 0.0 | 1.2 |
| Final, loss | 3 | 7.7 / 15.0 | 43.0 / 44.0 | 7.7 / 15.6 | 2.7 / 7.4 | 0 | 1 | 0.517 | 6.1 | 0.0 | 1.2 |
| `ce72930`, stalls | 1 | 19.5 / 217 | 324 / 893 | 21.8 / 541 | 9.1 / 114 | 0 | 1 | 0.634 | 6.1 | 21.0 | 133 |
| `ce72930`, stalls | 2 | 7.2 / 12.8 | 20.7 / 21.2 | 7.5 / 13.7 | 2.2 / 4.9 | 0 | 1 | 0.488 | 5.9 | 0.0 | 1.3 |
| `ce72930`, stalls | 3 | 7.0 / 12.5 | 22.5 / 23.3 | 7.4 / 13.6 | 2.1 / 4.5 | 0 | 1 | 0.500 | 5.9 | 0.1 | 1.2 |
| `ce72930`, loss | 1 | 13.2 / 110 | 260 / 274 | 14.3 / 116 | 5.3 / 77.8 | 0 | 1 | 0.716 | 6.1 | 14.5 | 23.6 |
| `ce72930`, loss | 2 | 7.1 / 11.9 | 30.2 / 33.8 | 7.5 / 12.9 | 2.3 / 5.8 | 0 | 1 | 0.619 | 6.0 | 0.1 | 1.2 |
| `ce72930`, loss | 3 | 7.2 / 25.6 | 81.9 / 84.0 | 7.6 / 27.9 | 2.4 / 9.1 | 0 | 1 | 0.665 | 5.9 | 0.3 | 1.2 |
| `4d63de0`, stalls | 1 | 31.7 / 191 | 348 / 803 | 57.9 / 606 | 20.0 / 120 | 0 | 1 | 0.785 | 5.7 | 23.1 | 99.3 |
| `4d63de0`, stalls | 2 | 7.2 / 12.8 | 26.9 / 28.4 | 7.6 / 13.3 | 2.4 / 6.7 | 0 | 1 | 0.833 | 5.8 | 0.1 | 0.9 |
| `4d63de0`, stalls | 3 | 7.4 / 12.9 | 27.9 / 29.7 | 7.9 / 13.8 | 2.5 / 6.1 | 0 | 1 | 0.869 | 5.6 | 0.3 | 1.0 |
| `4d63de0`, loss | 1 | 16.9 / 131 | 191 / 377 | 21.0 / 219 | 10.5 / 68.6 | 0 | 1 | 0.874 | 5.7 | 17.5 | 70.7 |
| `4d63de0`, loss | 2 | 7.4 / 13.1 | 38.4 / 39.9 | 7.8 / 13.6 | 2.5 / 7.6 | 0 | 1 | 0.901 | 5.8 | 0.1 | 0.9 |
| `4d63de0`, loss | 3 | 7.6 / 13.3 | 38.9 / 40.4 | 7.9 / 13.7 | 2.8 / 7.9 | 0 | 1 | 0.933 | 5.7 | 0.2 | 0.9 |

Without steal, the final code has no lower latency than the older versions at the two lower loads, and its p50 at the reference load is up to 0.6 ms higher. It gains CPU time at the reference load, and latency at the target load.
