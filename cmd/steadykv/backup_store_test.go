package main

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestCredentialsFileKeepsEachCharacterOfSecret(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	flags := storeFlags{credentialsFile: filepath.Join(t.TempDir(), "credentials")}
	for _, secret := range []string{"first#second", "first;second", `first\`, "first%(aws_access_key_id)s", "a=b:c"} {
		content := "# comment\n[default]\naws_secret_access_key = " + secret + "\naws_access_key_id = key\n"
		require.NoError(t, os.WriteFile(flags.credentialsFile, []byte(content), 0o600))
		loaded, err := flags.loadCredentials()
		require.NoError(t, err)
		if value, err := loaded.GetWithContext(nil); err != nil || value.SecretAccessKey != secret {
			t.Errorf("the secret is %q with error %v, expected %q", value.SecretAccessKey, err, secret)
		}
	}
}
