# Bug 605: An isolated leader kept its streams

Found by a model tester. With `--election-timeout=1000`, a cut-off leader kept its streams for 11 s, and renewed leases expired.

**Cause.** It keeps its term for ten election timeouts, and routing took that for contact with a leader.

**Fix.** Without probes from a quorum, a leader's quorum silence counts as leader silence. The threshold is at most 1 s, whatever the election timeout.

**Test.** `TestIsolatedLeaderBecomesUnavailableWithinItsTerm`. In the script the leader is now unavailable after 1.4 s, and no lease expires.

**Cost.** None measured.
