# Bug 702: a dial that had timed out stopped a sole voter

**Found by** a model tester. It was a gap in the fix of [bug 684](bug-684-lost-addition-stops-sole-voter.md).

**Symptom.** The voter was paused for 13 s while the member with the lost addition started. It then wrote `diverged` and exited.

**Cause.** A dialer that has timed out sends no description, and one such dial counted as a real member of an earlier release.

**Fix** (`internal/node/member/undescribed_dials.go`). On a running member, such dials count only once they have continued for 1 s.

**Tests.** `TestSingleVoterServesBesideMemberWhoseAdditionWasLost` and `member.TestOnlyContinuedDialsWithoutDescriptionCount`. The tester's script holds, and peers of both earlier releases still stopped an old copy.

**Cost.** Those peers stop a serving old copy about 1 s later.

**Second fix.** A member that had not begun to serve still believed one dial. It now delays its start by up to 5 s, until that dialer has described itself
(`TestPauseDuringStartDoesNotStopSingleVoterBesideLostAddition`). A dialer that never does still stops it.

**Since 0.5.0** every peer sends a description, so a dial without one is ignored, and both fixes are deleted.
