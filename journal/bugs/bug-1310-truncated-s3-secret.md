# Bug 1310: `#` or `;` truncated an S3 secret (fixed)

- **Found by** a model reviewer.
- **Symptom.** A secret in the credentials file was cut at either character.
- **Cause.** The INI parser had its default comments, continuations and substitutions.
- **Fix.** A comment needs a space before it.
- **Test.** `main.TestCredentialsFileKeepsEachCharacterOfSecret`.

[Bug 1300](bug-1300-backup-keeps-old-secrets.md) has the change that it shares with other bugs.
