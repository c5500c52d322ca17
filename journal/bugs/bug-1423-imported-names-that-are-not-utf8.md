# Bug 1423: user and role names of etcd 3.4 that are not UTF-8 (fixed)

- **Found by** a model tester.
- **Symptom.** Such a role failed the import. Such a user failed `UserList`, and could not be deleted.
- **Cause.** The names reached string fields of protobuf, which neither encode nor decode them.
- **Fix.** The import writes each invalid byte as `%FC`, and fails if two names then collide.
- **Test.** `backup.TestImportEscapesNamesThatAreNotUTF8`.

[Bug 1282](bug-1282-names-that-are-not-utf8.md) has the change that it shares with other bugs.
