# Bug 656: status told the operator to stop healthy members

**Found by** a model developer with the simulator (three seeds of about 27,000).

**Symptom.** After a power loss, two of five members received no entries, and one of the three others was not accepted yet. Healthy members reported `stop_member`, one after the other.
The simulated operator stopped them, which left only the faulty ones, with shorter logs.

**Cause.** Any leader that had stepped down without a commit and saw an accepted disk with a shorter log took itself for the obstacle, even if a majority had synced its entries.

**Fix.** A former leader reports `stop_member` only if no majority had an entry of its term when it stepped down. No rule of votes or commits changes.

**Test.** `raft.TestStatusStopsNoMemberWhoseEntriesReachMajority`. The three seeds pass on their commits with the fix.

**Cost.** None.

**Simulator.** Two more seeds failed because the simulated operator ignored a correct `accept_old` of a stale disk with the longest log.
It now disregards the log of a faulty member when it decides to stop that member, and accepts the disks once every member is healed.
