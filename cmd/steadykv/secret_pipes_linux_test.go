package main

import (
	"fmt"
	"os"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
)

// createPipe returns a path that yields content once, as a shell's process substitution does.
func createPipe(t *testing.T, content []byte) string {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	defer writer.Close()
	_, err = writer.Write(content)
	require.NoError(t, err)
	return fmt.Sprint("/dev/fd/", reader.Fd())
}

func TestS3CredentialsFromPipeServeEveryRequest(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	flags := storeFlags{credentialsFile: createPipe(t, []byte("[default]\naws_secret_access_key = secret\naws_access_key_id = key\n"))}
	loaded, err := flags.loadCredentials()
	require.NoError(t, err)
	for range 2 {
		if value, err := loaded.GetWithContext(nil); err != nil || value.SecretAccessKey != "secret" {
			t.Errorf("the secret is %q with error %v, expected that of the pipe", value.SecretAccessKey, err)
		}
	}
}

func TestAuthoritiesFromPipeOutlastRotationOfCertificate(t *testing.T) {
	authority := testcert.NewAuthority(t)
	content, err := os.ReadFile(authority.CertFile)
	require.NoError(t, err)
	first, second := authority.Issue(t, "first"), authority.Issue(t, "second")
	flags := clientFlags{endpoints: []string{"https://127.0.0.1:1"}, caFile: createPipe(t, content), certFile: first.CertFile, keyFile: first.KeyFile}
	requireCommonName := func(expected string) {
		t.Helper()
		loaded, err := flags.loadTLS()
		require.NoError(t, err)
		if actual := loaded.Certificates[0].Leaf.Subject.CommonName; loaded.RootCAs == nil || actual != expected {
			t.Errorf("the common name is %q with the authorities %v, expected %q and those of the pipe", actual, loaded.RootCAs, expected)
		}
	}
	requireCommonName("first")
	require.NoError(t, os.Rename(second.CertFile, first.CertFile))
	requireCommonName("first")
	require.NoError(t, os.Rename(second.KeyFile, first.KeyFile))
	requireCommonName("second")
}
