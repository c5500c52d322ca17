# Bug 414: a fleet's routine events fail calls or lose leases

**Found by** the project's own benchmarks.

**Symptom.** 40,000 sidecars, all agents connecting at once and a rolling restart with two endpoints failed calls. A drain can hold a client without another endpoint until its lease expires.

**Cause.** A drain knows a client only by its address and certificate. For the other cases, the generator's saturation has not been separated from the product's.

**Open.** No fix has been attempted.

**Test.** `TestDrainHoldsNoClientWithOneEndpoint` is an expected failure.
