# Bug 604: a ring of three one-way cuts stops writes

**Found by** a model tester of the core.

**Symptom.** No leader is elected until a link heals.

**Cause.** A relay, and a transport session, need both directions of a link (`health/route.go`).

**Open.** No fix has been attempted. It needs one-way relaying.

**Test.** `TestRingOfOneWayCutsStopsNoWrites` is an expected failure.
