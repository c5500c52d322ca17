# Bugs 1282 and 1423: names that are not UTF-8 (fixed)

- **Found by** model testers. One member name in ISO 8859-1 failed every `MemberList`, and so every proxy (1282).
  Such a role name of etcd 3.4 failed the import, and such a user name failed `UserList` and could not be deleted (1423).
- **Cause.** These names reached string fields of protobuf, which neither encode nor decode them.
- **Fix.** `--name` must be UTF-8, and `MemberList` replaces the invalid bytes of a name that release 0.5.0 accepted.
  The import of an etcd database writes each invalid byte of a user or role name as `%FC`, and fails if two names then collide.
  Decoding as ISO 8859-1 was rejected: it guesses, and a certificate with the resulting name would get that user's roles. Refusing the file was rejected, because etcd is stopped by then.
- **Cost.** Such a user logs in, and is deleted, by the escaped name. The tester's script for a user deletes by the original bytes, which no request can carry, so its last step still fails; `user list` works.
  A cluster that release 0.5.0 has already imported keeps the original name.
- **Tests.** `config.TestMemberNameMustBeUTF8`, `api.TestMemberWhoseNameIsNotUTF8CanBeListed` and `backup.TestImportEscapesNamesThatAreNotUTF8`.
