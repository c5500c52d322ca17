package frontend

import (
	"bytes"
	"crypto/tls"
	"testing"
)

func TestPrivateTLSFieldsExist(t *testing.T) {
	for name, exists := range map[string]bool{
		"rawInput": recordBufferField.exists, "hand": handshakeBufferField.exists, "ekm": keyExporterField.exists,
		"peerCertificates": peerCertificatesField.exists, "verifiedChains": verifiedChainsField.exists,
	} {
		if !exists {
			t.Errorf("tls.Conn of this Go release has no field %s of the expected type; update tls_memory.go", name)
		}
	}
}

func TestChangedTLSFieldIsLeftAlone(t *testing.T) {
	for _, name := range []string{"missing", "config"} {
		field, conn := findTLSField[bytes.Buffer](name), new(tls.Conn)
		if first, second := field.getAddress(conn), field.getAddress(conn); first == second {
			t.Errorf("field %q has an address in the connection", name)
		}
	}
}
