package config

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestFileMayHaveCAFileOnlyBesideTrustedCAFile(t *testing.T) {
	writeFile := func(lastKeys string) (argument string) {
		path := filepath.Join(t.TempDir(), "etcd.yaml")
		content := "listen-client-urls: https://127.0.0.1:2379\nclient-transport-security: {cert-file: member.pem, key-file: key.pem, ca-file: old.pem" + lastKeys + "}\n"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return "--config-file=" + path
	}
	assertEqual(t, "TrustedCAFile", load(t, writeFile(", trusted-ca-file: ca.pem")).ClientTLS.TrustedCAFile, "ca.pem")
	for _, lastKeys := range []string{"", ", trusted-ca-file: ''", ", trusted-ca-file: ' '"} {
		if _, err := Load([]string{writeFile(lastKeys)}, nil); err == nil {
			t.Errorf("ca-file was accepted with lastKeys=%q", lastKeys)
		}
	}
}
