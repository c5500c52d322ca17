# Bug 2290: outbound loss that rises under large writes causes no handoff (open)

- **Found by** a model that restored the first test of [bug 602](bug-602-large-write-demotes-leader.md). It is shown in simulation only.
- **Symptom.** A leader's links lose 10% of their outbound packets from the start of saturating large writes. The loss rises to 30%, and the committed rate falls by a sixth.
  The original test required a handoff within 1.8 s. None follows in 60 s, in each of ten seeds.
- **Probable cause,** by reading. `isSlowedByLoss` compares the rate with `losslessRate`, which stands still while probes are lost, and so never learns the rate of this load.
  The rule also needs about 10 s where it works.
- **Tried.** Nothing. The first fix of bug 602 passed this test, but took a full queue for a fault.
- **Test.** `routing.TestOutboundLossThatRisesUnderSaturatingLargeWritesCausesAHandoff` is an expected failure. Its control with two-way loss passes.
