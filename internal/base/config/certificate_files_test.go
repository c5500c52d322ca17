package config

import (
	"encoding/pem"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
)

func TestTruncatedCertificateBundleIsRejected(t *testing.T) {
	authority := testcert.NewAuthority(t)
	identity := authority.Issue(t, "member")
	first, second := string(require.Value(os.ReadFile(identity.CertFile))), string(require.Value(os.ReadFile(authority.CertFile)))
	requireOutcome := func(content string, isValid bool) {
		t.Helper()
		require.NoError(t, os.WriteFile(identity.CertFile, []byte(content), 0o600))
		_, authorityErr := ReadAuthorities(identity.CertFile)
		_, chainErr := new(TLS).loadCertificate(identity.CertFile, identity.KeyFile, slog.New(slog.DiscardHandler))
		if (authorityErr == nil) != isValid || (chainErr == nil) != isValid {
			t.Fatalf("authorityErr=%v and chainErr=%v, expected isValid=%t for:\n%s", authorityErr, chainErr, isValid, content)
		}
	}
	for length := 1; length < len(strings.TrimSpace(second)); length++ {
		requireOutcome(first+second[:length], false)
	}
	requireOutcome(first+second[:100]+"\n"+second, false)
	requireOutcome(first+strings.Join(slices.Delete(strings.Split(second, "\n"), 2, 3), "\n"), false)

	requireOutcome(first+strings.TrimSpace(second), true)
	requireOutcome("\ufeff"+first+"\ufeff"+second, true)
	requireOutcome(strings.ReplaceAll("subject=member\n"+first+second+"end\n", "\n", "\r\n"), true)
	requireOutcome(first+"# "+strings.ReplaceAll(second, "\n", "\n# "), true)
	requireOutcome(first+string(require.Value(os.ReadFile(identity.KeyFile))), true)
}

func FuzzDecodePEM(f *testing.F) {
	f.Add(pem.EncodeToMemory(&pem.Block{Type: certificateType, Bytes: []byte{0x30, 0}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		truncated := append(slices.Clone(content), "\n-----BEGIN CERTIFICATE-----\nMAA"...)
		if _, err := decodePEM(truncated, certificateType); err == nil {
			t.Errorf("%q was accepted", truncated)
		}
	})
}
