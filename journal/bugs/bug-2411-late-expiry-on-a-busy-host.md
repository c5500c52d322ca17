# Bug 2411: a dead holder's lock lasts 3 to 6 TTLs on a busy host (fixed)

- **Found by** a model tester of an attempt at [bug 124](bug-124-lease-clock.md). No release had it.
- **Symptom.** Three members ran in cgroups without a quota, beside 16-24 busy loops on four CPUs. A lock with a 5 s lease passed on after 16-31 s instead of 5.4-5.7 s, although no put failed and their p99 was under 80 ms.
- **Cause.** The lease clock omitted the `full` time of `cpu.pressure`. A mostly idle member is fully stalled whenever its one runnable thread waits, although it still serves.
- **Fix.** The code of 4429feac is undone. Under bug 124 a lease still lasts its TTL in real time while a quorum answers, so a holder can renew it; this bug delays every failover of a scheduler.
- **Test.** None: the rule is gone, and a test would need cgroups and saturated CPUs.
