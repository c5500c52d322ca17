# Bug 1243: an imported user's empty password worked (fixed)

- **Found by** a model tester. The operator's commands accepted `--user admin` without a password, and `Authenticate` accepted U+0000.
- **Cause.** Only `Authenticate` tested for the empty string. bcrypt also repeats a password and a NUL byte up to 72 bytes, so any password that begins with only NUL bytes in that range equals the empty one.
- **Fix.** The test moved into `auth.Passwords`, which every login passes, and covers that whole class. Dropping such hashes at the import would cost one bcrypt for each user, and would miss clusters that have already migrated.
- **Test.** `auth.TestImportedUsersHaveTheAccessThatEtcdGave`.
