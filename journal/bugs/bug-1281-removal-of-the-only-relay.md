# Bug 1281: `member remove` took out the only voter that connected the others

- **Found by** a model tester of replicas and zones.
- **Symptom.** With the link between two followers of three voters cut, the removal of the leader succeeded, and no write did afterwards.
- **Cause.** The leader counted the voters that it hears, directly or through a relay. A removed member relays nothing.
- **Fix.** One of the remaining, active voters must have links in both directions to a quorum of them. `raft.HasLinkedQuorum` is also the rule of `can-stop` ([bug 1672](bug-1672-stop-of-the-only-relay.md)).
  The links come from the probes, which 0.5.0 sends too. That covers the removal of a follower that relays for the leader as well.
- **Cost.** The rejection takes 4 s, in which the leader repeats the check, so that a few lost probes reject nothing.
- **Test.** `faults.TestOnlyVoterThatConnectsTheOthersCannotBeStoppedOrRemoved`.
