package frontend

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"reflect"
	"unsafe"

	"steadykv.example/steadykv/internal/base/pool"
)

// A tls.Conn keeps its grown buffers and the client's parsed certificates until it
// is closed, and has no method that releases them. This file resets those private
// fields, and touches no key, counter or protocol state. A field whose name or type
// differs in another Go release is left alone, which costs only memory and fails
// TestPrivateTLSFieldsExist. See journal/idle-connections.md.
var (
	recordBufferField     = findTLSField[bytes.Buffer]("rawInput")
	handshakeBufferField  = findTLSField[bytes.Buffer]("hand")
	peerCertificatesField = findTLSField[[]*x509.Certificate]("peerCertificates")
	verifiedChainsField   = findTLSField[[][]*x509.Certificate]("verifiedChains")
	keyExporterField      = findTLSField[func(string, []byte, int) ([]byte, error)]("ekm")
)

// recordBufferBytes holds two of the largest records, so that a bytes.Buffer moves
// its content instead of growing.
const recordBufferBytes = 40 << 10

// tlsField is a field of tls.Conn with the type T.
type tlsField[T any] struct {
	offset uintptr
	exists bool
}

func findTLSField[T any](name string) tlsField[T] {
	field, _ := reflect.TypeFor[tls.Conn]().FieldByName(name)
	return tlsField[T]{offset: field.Offset, exists: len(field.Index) == 1 && field.Type == reflect.TypeFor[T]()}
}

// getAddress returns the field in conn, or a new variable if there is no such field.
func (f tlsField[T]) getAddress(conn *tls.Conn) *T {
	if !f.exists {
		return new(T)
	}
	return (*T)(unsafe.Add(unsafe.Pointer(conn), f.offset))
}

// releaseHandshakeMemory follows the handshake and the last call of conn.ConnectionState.
func releaseHandshakeMemory(conn *tls.Conn) {
	*peerCertificatesField.getAddress(conn), *verifiedChainsField.getAddress(conn), *keyExporterField.getAddress(conn) = nil, nil, nil
	if buffer := handshakeBufferField.getAddress(conn); buffer.Len() == 0 {
		*buffer = bytes.Buffer{}
	}
}

// recordBuffer supplies the memory into which a tls.Conn reads records. No Read may run during its methods.
type recordBuffer struct {
	// incomplete is nil, or holds the start of a record between detach and attach.
	incomplete *pool.Buffer
}

// attach makes conn read into memory.
func (b *recordBuffer) attach(conn *tls.Conn, memory []byte) {
	buffer := recordBufferField.getAddress(conn)
	*buffer = *bytes.NewBuffer(append(memory[:0], buffer.Bytes()...))
	if b.incomplete != nil {
		b.incomplete.Release()
		b.incomplete = nil
	}
}

// detach ends conn's use of the memory of attach. The last Read must have failed,
// which means that it has returned all decrypted data.
func (b *recordBuffer) detach(conn *tls.Conn) {
	buffer := recordBufferField.getAddress(conn)
	if buffer.Len() == 0 {
		*buffer = bytes.Buffer{}
		return
	}
	b.incomplete = pool.Clone(buffer.Bytes())
	*buffer = *bytes.NewBuffer(b.incomplete.Data)
}
