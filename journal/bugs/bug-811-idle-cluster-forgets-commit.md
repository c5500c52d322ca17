# Bug 811: an idle cluster forgot that a configuration had committed

- **Found by:** a model tester.
- **Symptom:** After a removal that left two or four voters, a power loss needed the operator although all voters returned. A lower `disk-copies` had no effect either. Any later write hid both.
- **Cause:** The leader appended an empty entry so that storage would record the commit. Storage records the applied index, and the configuration was not applied yet.
  The core's test harness recorded the commit index instead, so its tests passed.
- **Fix:** Each member logs its applied index after it applies a configuration. The empty entry is gone, and the harness records what storage does.
- **Test:** `faults.TestPowerLossAfterChangeOfIdleClusterNeedsNoOperator`.
