# Bug 1932: a range read waited up to 10 s if both of the client's members were cut off from their peers (fixed)

**Found by** a model tester, on real processes. 89e5b5f4 has it too.

**Symptom.** Two of five members lost their peer links. Quiet clients of the Go package that were connected to both had range reads time out after 5 s, while their puts took 2.3 s.

**Cause.** The first member redirected the read, and the second held it. A range read may take long on a healthy member, so its stall never made that member suspect. With one unsuspected member, the client spread its dial over 8 s.

**Fix.** A stalled call of any kind makes its member suspect if that member has also redirected a ping since. With both suspect, the dial follows within 1 s.
In one run, the reads of 16 clients took at most 2.3 s, like their puts. With 89e5b5f4, 10 timed out.

**Test.** `hedging.TestStalledScanSuspectsOnlyAMemberThatRedirectsPings` fails without the fix.
