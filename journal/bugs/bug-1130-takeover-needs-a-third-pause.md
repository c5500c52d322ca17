# Bug 1130: a takeover from a throttled leader can need one more pause (open)

- **Found by** a model, after `sim.TestStandbyTakesOverFromASlowLeader/quota` had failed on another schedule.
- **Effect.** With three voters, 21 of 100 seeds had a new leader after 300 to 460 ms instead of within 260 ms. With five, none of 11 did. Nothing is lost.
- **Cause.** One silence counts for at most 50 ms, so the scenario's first three pauses sum to 80 to 105 ms. The threshold is 80 ms plus three times the peers' slow time.
  A few late probes on healthy links raise it to about 100 ms, and the standby then needs the next pause.
- **Tried.** Without the peers' slow time and the second standby's wait, 1 of 40 seeds was late. The former prevents takeovers under shared CPU steal, so it stays.
- **A second cause.** The leader commits its backlog between two pauses, which raises the measured rate of commits. In one seed that rate took 90 ms of the next pause to count as fallen.
  That seed of the `quota` case failed once the simulator added compare hints: they only lengthen entries, and so change the schedule.
- **Partial fix.** A silence of 80 ms that follows delays of 40 ms counts in full, up to 100 ms, and as a fallen rate. The threshold is unchanged, so shared CPU steal still raises it.
  Of 60 seeds each, 4 were then late with three voters and 1 with five. Their cause was not examined.
- **Cost.** Two pauses of a leader of about 90 ms within 0.2 s now replace it nearly always, instead of mostly.
- **Test.** `sim.TestStandbyTakesOverAfterTwoLongPausesWithAnySeed`. The `quota` case has the same bound, so any change of the simulator's schedule can make its seeds with three voters fail.
