# Bug 2200: after a failed `move-leader`, the next leader ignored the priorities

- **Found by** a model tester that checked its record against the promises. Release 0.5.0 has the same code.
- **Symptom.** `move-leader` failed, and the leader with the highest priority restarted later in that term. Leadership never returned to it.
- **Cause.** The leader recorded the operator's handoff when it began. The record names no successor, and probes cannot withdraw it, so any leader of the next term counted as chosen.
- **Fix.** The former leader makes the record once it sees that successor lead the next term.
- **Cost.** If the former leader dies within that moment, the priorities apply again.
- **Test.** `replica.TestOnlyASuccessfulHandoffIsRecordedAsTheOperatorsChoice`.
