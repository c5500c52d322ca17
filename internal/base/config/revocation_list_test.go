package config

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/testcert"
)

// encodeVersion1List returns a DER list without a version or extensions, as `openssl ca -gencrl` writes without crlnumber.
func encodeVersion1List(t *testing.T, authority, revoked *testcert.Certificate) []byte {
	type entry struct {
		SerialNumber   *big.Int
		RevocationTime time.Time
	}
	ecdsaWithSHA256, now := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}, time.Now().UTC()
	body, err := asn1.Marshal([]any{ecdsaWithSHA256, asn1.RawValue{FullBytes: authority.Parsed.RawSubject}, now, now.Add(time.Hour), []entry{{revoked.Parsed.SerialNumber, now}}})
	assertEqual(t, "body encoding error", err, nil)
	digest := sha256.Sum256(body)
	signature, err := authority.Key.Sign(rand.Reader, digest[:], crypto.SHA256)
	assertEqual(t, "signing error", err, nil)
	encoded, err := asn1.Marshal([]any{asn1.RawValue{FullBytes: body}, ecdsaWithSHA256, asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}})
	assertEqual(t, "list encoding error", err, nil)
	return encoded
}

func encodePEM(blockType string, encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded})
}

func TestReloadedVersion1ListRevokesCertificate(t *testing.T) {
	authority := testcert.NewAuthority(t)
	peer, revoked := authority.Issue(t, "peer", "127.0.0.1"), authority.Issue(t, "revoked")
	list := encodeVersion1List(t, authority, revoked)
	for name, content := range map[string][]byte{
		"DER":               list,
		"PEM":               encodePEM("X509 CRL", list),
		"byte order mark":   slices.Concat([]byte("\ufeff"), encodePEM("X509 CRL", list)),
		"two marks":         slices.Concat([]byte("\ufeff"), encodePEM("CERTIFICATE", authority.Parsed.Raw), []byte("\ufeff"), encodePEM("X509 CRL", list)),
		"after certificate": slices.Concat(encodePEM("CERTIFICATE", authority.Parsed.Raw), encodePEM("X509 CRL", list)),
	} {
		t.Run(name, func(t *testing.T) {
			path := authority.WriteRevocationList(t)
			server, _ := loadPeerTLS(t, authority, peer, "--peer-crl-file="+path)
			isAccepted := func(caller *testcert.Certificate) bool {
				_, err := performHandshake(t, server, authority.NewClientConfig(caller))
				return err == nil
			}
			assertEqual(t, "acceptance before the revocation", isAccepted(revoked), true)
			assertEqual(t, "write error", os.WriteFile(path, content, 0o600), nil)
			assertEqual(t, "acceptance of another certificate", isAccepted(peer), true)
			assertEqual(t, "acceptance after the revocation", isAccepted(revoked), false)

			revocations, err := readRevocations(path)
			assertEqual(t, "read error", err, nil)
			assertEqual(t, "revocations", revocations, revocationSet{revoked.Parsed.SerialNumber.String(): {revoked.Parsed.Issuer.String()}})
		})
	}
}

func TestMalformedRevocationFileIsAnError(t *testing.T) {
	authority, path := testcert.NewAuthority(t), filepath.Join(t.TempDir(), "list")
	list, err := os.ReadFile(authority.WriteRevocationList(t))
	assertEqual(t, "read error", err, nil)
	for name, content := range map[string][]byte{
		"empty":                 nil,
		"DER certificate":       authority.Parsed.Raw,
		"PEM certificate":       encodePEM("CERTIFICATE", authority.Parsed.Raw),
		"indented second list":  slices.Concat(list, []byte("  "), list),
		"UTF-16 second list":    slices.Concat(list, bytes.Join(bytes.Split(list, nil), []byte{0})),
		"truncated DER":         encodeVersion1List(t, authority, authority)[:100],
		"truncated second list": slices.Concat(list, list[:len(list)/2]),
	} {
		assertEqual(t, "write error", os.WriteFile(path, content, 0o600), nil)
		if revocations, err := readRevocations(path); err == nil {
			t.Errorf("%s: readRevocations returned %v, expected an error", name, revocations)
		}
	}
}
