# Bug 312: a damaged value is never repaired if one fetch takes over 3 s

**Found by** the model tester `leads`.

**Symptom.** Over a slow peer link the repair failed for ever, and status advised deleting keys that the peers had.

**Cause.** Every call between members had a timeout for the whole exchange: 3 s for values, and 10 s for history and for the
server's write. A request was then repeated at the same size.

**Fix.** These timeouts now bound the time without progress, on both sides (`member/peer_call_progress.go`). A peer with a slow disk
sends nothing at first, so the timeout of a value fetch from that peer doubles up to 24 s. Status advises replacing a value that is
not known to be lost only if the other members' data is gone.

A peer that sends a trickle must not hold a call for ever, so a call also has a total timeout: twice its progress timeout, plus one for each
256 KiB transferred. That asks for 85 KiB/s at 3 s and 11 KiB/s at 24 s, and 26 KiB/s for history.

**Cost.** A call over a slow link now finishes there, instead of failing and trying the next peer.

**Test.** `TestCorruptedValueIsRepairedOverSlowLink` fails at 04687cf. The reproduction holds. `TestValueFetchHasATotalTimeout` covers the total timeout.
