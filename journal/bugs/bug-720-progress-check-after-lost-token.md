# Bug 720: the random fault test required writes after a lost stop token

**Found by** the long check, with seeds 1799485841001 and 1799490203000 of `TestRandomFaults/3`. The test was wrong.

**Symptom.** Two of three members had been neither rebooted nor damaged, and elected no leader.

**Cause.** One of them had stopped cleanly while another voter was unavailable, so it left a token with the third member, which was then wiped. A token replaces the restart marker, so the disk stayed unverified.
`docs/operations.md` lists this case as one for the operator, but `requireProgress` knew nothing of tokens.

**Why the product is right.** A stopping member cannot know whether a reboot follows. If its marker stayed valid, it could commit with the second voter while the holder is cut off.
A copy from the time of the stop could then redeem the token, and form a quorum with the holder that lacks those writes. `model/check quick 'the marker stays valid'` prints such a trace.
Without tokens, a bare majority would need the operator after every clean reboot.

**Fix.** The test reads each token's holder from the log. The check still requires writes, unless status asks for the operator and the majority needs an unverified disk whose token cannot be redeemed:
its holder is faulty or unverified, its stop was killed, or its member has started twice.

A model that did not write the change found the original wrong, and the replacement otherwise as strict.

**Test.** `chaos.TestOperatorRecoversFromErasureOfTokenHolder`.

**Cost.** None: only the test changed.
