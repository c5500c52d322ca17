package frontend

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"regexp"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const recordTypeApplicationData = 0x17

// rekeyingConn writes the records of a TLS 1.3 client, because crypto/tls cannot
// request a key update. It writes up to 256 records with one key.
type rekeyingConn struct {
	*tls.Conn
	secret   []byte
	sequence byte
}

func (f echoFixture) dialRekeying(t *testing.T) *rekeyingConn {
	var keyLog bytes.Buffer
	f.clientTLS = f.clientTLS.Clone()
	f.clientTLS.KeyLogWriter = &keyLog
	conn := f.dialTLS(t)
	match := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())
	return &rekeyingConn{Conn: conn, secret: require.Value(hex.DecodeString(match[1]))}
}

// expandLabel is HKDF-Expand-Label of RFC 8446 without a context.
func (c *rekeyingConn) expandLabel(label string, byteCount int) []byte {
	label = "tls13 " + label
	return require.Value(hkdf.Expand(sha256.New, c.secret, string([]byte{0, byte(byteCount), byte(len(label))})+label+"\x00", byteCount))
}

func (c *rekeyingConn) writeRecord(recordType byte, data []byte) error {
	var sealer cipher.AEAD
	if c.ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256 {
		sealer = require.Value(cipher.NewGCM(require.Value(aes.NewCipher(c.expandLabel("key", 16)))))
	} else {
		sealer = require.Value(chacha20poly1305.New(c.expandLabel("key", 32)))
	}
	nonce, length := c.expandLabel("iv", sealer.NonceSize()), len(data)+1+sealer.Overhead()
	nonce[len(nonce)-1] ^= c.sequence
	c.sequence++
	header := []byte{recordTypeApplicationData, 3, 3, byte(length >> 8), byte(length)}
	_, err := c.NetConn().Write(sealer.Seal(bytes.Clone(header), nonce, append(bytes.Clone(data), recordType), header))
	return err
}

func (c *rekeyingConn) Write(data []byte) (int, error) {
	return len(data), c.writeRecord(recordTypeApplicationData, data)
}

// updateKeys replaces the client's key, and asks the server to replace its own.
func (c *rekeyingConn) updateKeys() error {
	const typeKeyUpdate, updateRequested = 24, 1
	err := c.writeRecord(tlsHandshakeRecord, []byte{typeKeyUpdate, 0, 0, 1, updateRequested})
	c.secret, c.sequence = c.expandLabel("traffic upd", sha256.Size), 0
	return err
}

func TestKeyUpdateBehindABlockedWrite(t *testing.T) {
	f := startEchoFrontend(t, tls.VersionTLS13)
	conn := f.dialRekeying(t)
	client := testhttp2.NewClient(t, conn)
	f.blockWriter(t, client)
	_ = conn.updateKeys()
	f.checkNewConnections(t)
	checkLargeResponse(t, client)
	for streamID := uint32(3); streamID < 10; streamID += 2 {
		_ = conn.updateKeys()
		checkEcho(t, client, streamID)
	}
}

func TestUnreadKeyUpdatesAreBounded(t *testing.T) {
	const minReplyBytes = 27
	f := startEchoFrontend(t, tls.VersionTLS13)
	conn := f.dialRekeying(t)
	client := testhttp2.NewClient(t, conn)
	served := f.blockWriter(t, client)
	for i := 0; i < maxBufferedBytes/minReplyBytes*2 && conn.updateKeys() == nil; i++ {
		// crypto/tls rejects many records in a row that have no data. This frame has no reply.
		if i%8 == 0 {
			_ = client.WritePriority(1, http2.PriorityParam{})
		}
	}
	waitUntil(t, "the connection is closed", served.IsClosed)
}
