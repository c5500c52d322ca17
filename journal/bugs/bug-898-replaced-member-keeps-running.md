# Bug 898: a replaced member keeps running beside the restored cluster (fixed)

- **Found by** `backup.TestPausedQuorumStopsBesideSingleRestoredMember`, which failed in 1 of 255 runs with 14 clusters and 8 busy loops on two processors.
- **Symptom.** A member of a replaced cluster resumes after a pause, is rejected by the restored member, and does not stop. A majority of such members would serve beside the restored cluster.
- **Cause.** The transport reports a rejection once. If every peer counted as connected at that moment, the member skipped its survey and waited for another report.
  A dead peer counts as connected for 1 s after a datagram that was queued during the pause.
- **Fix.** After the first report, the member surveys whenever a peer is unconnected.
- **Test.** `backup.TestQuorumStopsAfterRejectionByPeerThatCountsAsConnected` forces that order with a patched executable, and fails without the fix.
