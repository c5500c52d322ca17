# What the bug fixes cost the main job

Each bug's file has the cost of its own fix. This compares 04687cf with 869633b, which has the fixes up to bug 675.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --cooldown 0s --duration 20s \
        --faults none,disk-stall,loss --roles leader --network namespaces

The commits ran alternately on an otherwise idle machine with 32 AMD EPYC vCPUs, each with its own generator. Cells are write p99 in ms, and CPU steal.

| Commit | No fault | Stalling leader | Lossy leader | CPU seconds, with the generator |
|---|---|---|---|---|
| 04687cf | 57.9 (6%) | 42.5 (15%) | 44.5 (14%) | 1,384 |
| 869633b | 13.7 (3%) | 13.4 (4%) | 16.6 (3%) | 1,286 |
| 04687cf | 12.5 (3%) | 13.7 (4%) | 22.3 (7%) | 1,241 |
| 869633b | 11.3 (0%) | 12.8 (1%) | 13.7 (2%) | 1,303 |
| 04687cf | 14.0 (3%) | 13.1 (3%) | 18.7 (2%) | 1,228 |
| 869633b | 14.0 (7%) | 15.4 (6%) | 30.5 (6%) | 1,336 |

No run had a wrong answer, failed a call, lost a lease or had a late watch stream, and each fault caused one leader change. Latency follows the steal, and shows no cost.
The median CPU time is 5% higher, which is inside the earlier commit's range.
