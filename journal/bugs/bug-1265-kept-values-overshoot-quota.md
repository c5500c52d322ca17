# Bug 1265: `ignore_value` overshoots the quota, and a replaced member fills its disk

**Found by** the model tester `limits`.

**Symptom.** 36 callers updated 20 keys of 1 MB with `ignore_value`. `NOSPACE` came at 3.2-4.4 times the quota, and a member that caught up afterwards filled its disk.

**Cause.** The growth window and the frequency of quota checks used the length of the command. Such a put takes a few bytes there, but a catch-up, a backup and the cleaner store its value again.

**Fix.** The proposer adds the current values to the growth, and the applier counts them towards the next quota check. Two more rules close the rest:

- A value can grow after that estimate. Beyond four puts of one key in flight, each therefore reserves at least 1.5 MiB.
- One Txn can exceed the whole window. It fails with `NOSPACE`, without an alarm, unless one such Txn of each voter keeps the usage within 1.2 times the quota.

**Rejected.**

- A bound in the applier: members differ in a value's stored length, and one that has lost the value may not know its uncompressed length. So this is the one cost of an entry that only its proposer bounds.
- Storing a repeated value once in transfers, backups and the cleaner: it changes three formats, and the quota would still have to count a backup in etcd's format.

**Cost.** The proposer now parses every write, which it did only with limits or an alarm. With three voters, one Txn can repeat at most 0.4 of the quota, and less as the store fills.

**Test.** `TestIgnoreValueKeepsWithinTheQuota` found 1.01 and 1.56 of the disk without the fix. The reproduction holds, with `NOSPACE` at 0.99 of the quota.
