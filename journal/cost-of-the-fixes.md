# What the bug fixes cost the main job

Each bug's file has the cost of its own fix. This compares 04687cf with cf29831, which has all fixes but those of bugs 776, 777 and a part of 788.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --cooldown 0s --duration 20s \
        --faults none,disk-stall,loss --roles leader --network namespaces

The commits ran alternately on an otherwise idle machine with 32 AMD EPYC vCPUs, each with its own generator. Cells are write p99 in ms. CPU steal was 0%.

| Commit | No fault | Stalling leader | Lossy leader | CPU seconds, with the generator |
|---|---|---|---|---|
| 04687cf | 17.2 | 14.1 | 20.5 | 1,346 |
| cf29831 | 10.9 | 12.0 | 13.1 | 1,227 |
| 04687cf | 10.9 | 12.2 | 12.2 | 1,221 |
| cf29831 | 11.1 | 11.9 | 13.8 | 1,319 |
| 04687cf | 10.9 | 11.9 | 22.5 | 1,182 |
| cf29831 | 11.3 | 12.3 | 19.5 | 1,271 |

No run had a wrong answer, failed a call, lost a lease or had a late watch stream, and each fault caused one leader change. Latency shows no cost.
The median CPU time is 4% higher, which is inside the earlier commit's range.
