# Bug 606: Writes were shed during a long failover

Found by a model tester. At 200 writes/s, hundreds failed with `too many requests` in a failover of over 1 s.

**Cause.** The wait behind a silent leader counted as queue delay.

**Fix.** Time in which the commit path has been stalled for 700 ms without a break does not count.

**Test.** `TestFailoverShedsNoWrite`. The script's `leader_deaf` case sheds nothing.

**Cost.** Those writes wait instead, within the limits on pending bytes and the request timeout.
