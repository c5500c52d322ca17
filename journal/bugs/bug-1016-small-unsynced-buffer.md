# Bug 1016: with an unsynced buffer of 8 KiB, simulated members keep changing their serving mode (open)

- **Found by** simulator seed 965835, at 87cf6b3b and at 65797608. It was not tried on real processes, whose buffer has 512 MiB.
- **Symptom.** For 10 s after the last fault, there is no moment at which all eight members serve with their whole history. Writes succeed, and no safety check fails.
- **Cause.** Probably the ordinary load alone fills 75% of the buffer, at which a member forwards its calls: members did so about 80 times in those 10 s.
  Lagging members also import repeatedly. The seed passes with 32 KiB and with 1 MiB, but that changes its schedule too.
- **Test.** `sim.TestMembersServeAgainWithSmallUnsyncedBuffer` is the expected failure.
