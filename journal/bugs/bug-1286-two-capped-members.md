# Bug 1286: two capped members of five kept failing writes (fixed)

- **Found by** a model tester, with real processes.
- **Symptom.** With the peer links of two members at 500 kbit/s, up to 40% of the puts timed out for as long as the cap lasted.
- **Cause.** The loss rule discards only a member's worst link. A healthy member that heard both capped ones therefore reported loss itself, and handed off if it led.
  The budget of the capped members then saw a fault of the majority, and made them forward over their links instead of redirecting.
- **Fix** (`health/rules.go`). A member whose links to a majority are clean has no loss. Three runs then failed 1 or 2 puts at the onset, and none later.
- **Cost.** A leader of five with two lossy links and two clean ones no longer handed off for loss, which became bug 2361. Three voters are not affected.
- **Tests.** `routing.TestTwoCappedSendersOfFiveDegradeNoOtherMember` and `TestTwoCappedMembersOfFiveFailNoWrite`.
