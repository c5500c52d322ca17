# Bug 2022: two members with different member lists refused the same write (partly fixed)

**Found by** a model tester, as a regression of the fix of bug 1912. No release has it, and the failed writes had no effect.

**Symptom.** One of five members was isolated and missed the addition of a learner. In 8 quorum losses of 1.2 s, 19 puts of 350 stock clients failed with `REFUSED_STREAM`.

**Cause.** A write fails at its second refusal, so only one member may check it. That owner was a hash modulo each member's own count, 5 or 6 here.

**Fix.** The owner is the member with the highest hash of its ID and the request (`api.isRequestOwner`). Two members that list each other compare the same two hashes, so at most one of them is an owner.
No put failed that way in two runs of the tester's script. 5 and 3 timed out, as 1 to 5 did in the tester's runs, including the controls.

**Left.** If one member does not list the other, both can own a request. A client needs both as endpoints, and both must lack a quorum. Only the unit test shows that.
Checking only reads would end it, but brings bug 1912 back for hosts that only write. With that change, `TestClientLeavesAnIsolatedMemberBesideHostsWithAClientForEachMember` failed 2 of 6 puts in each of three runs, so it was undone.

**Tests.** `TestMembersThatListEachOtherOwnDifferentRequests`. `TestAddedMemberAndStaleMemberOwnDifferentRequests` is the expected failure.
