# Bug 214: a member without data answered calls without a user

- **Found by** the model tester `known`.
- **Cause:** an empty state has auth disabled, and `Status`, `MemberList`, `Hash`, `HashKV` and `Defragment` are answered in every mode.
- **Fix:** on a member that has applied nothing, or that imports, they wait for a read index. `MemberList` is forwarded meanwhile.
- **Test:** `TestMemberWithoutAuthStateDoesNotDecideAlone`.
- **Cost:** these calls wait, and `Status` fails with `Unavailable`, while a member loads or imports, also without auth. `/steadykv/status` still answers.
