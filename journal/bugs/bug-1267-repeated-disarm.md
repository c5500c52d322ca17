# Bug 1267: each `alarm disarm` admits more data, until deletes fail

**Found by** the model tester `limits`.

**Symptom.** Clients kept retrying under `NOSPACE`, and a job repeated `etcdctl alarm disarm`. Each added 1% of the quota, until all disks were full.

**Cause.** Admission checks only the alarm. After a disarm, the members needed a check and a round of calls to raise it again, and each new alarm also gave the reserve new room.

**Fix.** The member that receives a disarm of `NOSPACE` first asks the voters for their levels, as of its own applied index. If they would raise the alarm again, it proposes nothing, logs a warning,
and answers as usual. A client cannot tell that from a disarm that the next alarm follows at once. A voter that lags or does not answer within a second counts as it does for the alarm.

**Rejected.**

- Rejecting puts on each full member after a disarm: a member with a larger disk would still admit them, and a full minority must stay masked.
- An error for the disarm: etcd returns none, and scripts stop at one.

**Cost.** A disarm takes a linearizable read and one call to each voter.

**Test.** `TestDisarmOfFullClusterAdmitsNoData` fails without the fix. In the reproduction, the disks stayed at 58% through 240 disarms.
