# Bug 740: watches of clients with a password stayed on a cut-off member

- **Found by** a model tester. It came with the second fix of [bug 689](bug-689-moves-end-watches-with-static-jwt.md), and was in no release.
- **Symptom.** After a new JWT key or a password change, such watches got neither events nor an error for the whole cut.
- **Cause.** A login that presents no valid token gets no login proof, so its JWT looked static. Once that had expired, the member kept the stream.
- **Fix.** A member that reaches no serving peer ends the stream again. It still relays it otherwise, which serves either kind of client, and sends progress before the relay ends.
- **Test.** `TestWatchesWithPasswordButNoLoginProofLeaveCutOffMember`.
- **Cost.** Bug 689 is open again for a cut.
