package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
)

const (
	testClusterID = 77
	testTimeout   = 15 * time.Second
)

// recorder is a Handler that keeps every event.
type recorder struct {
	mutex      sync.Mutex
	messages   [][]byte
	resetCount int
	rejections []Rejection
}

func (*recorder) FinishDelivery() {}

func (r *recorder) HandleMessage(_ uint64, message *pool.Buffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, message.Data)
}

func (r *recorder) HandleReset(uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resetCount++
}

func (r *recorder) HandleRejection(_ uint64, reason Rejection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rejections = append(r.rejections, reason)
}

func (r *recorder) getMessages() [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.messages)
}

func (r *recorder) getResetCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.resetCount
}

func (r *recorder) hasRejection(reason Rejection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.rejections, reason)
}

type testMember struct {
	*Transport
	*recorder
	id  uint64
	url string
}

// startMember listens on a free loopback port unless config has ListenURLs.
func startMember(t testing.TB, config Config) *testMember {
	t.Helper()
	scheme := "http://"
	if config.ServerTLS != nil {
		scheme = "https://"
	}
	needsFreePort := config.ListenURLs == nil
	if needsFreePort {
		config.ListenURLs = []string{scheme + "127.0.0.1:0"}
	}
	if config.ClusterID == 0 {
		config.ClusterID = testClusterID
	}
	events := &recorder{}
	config.Handler = events
	transport, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { transport.Close() })
	if needsFreePort && !config.DisableUDP && len(transport.udpSockets) == 0 {
		t.Logf("%v is free for TCP, but not for UDP", transport.Addresses())
		config.ListenURLs = nil
		return startMember(t, config)
	}
	return &testMember{transport, events, config.ID, scheme + transport.Addresses()[0].String()}
}

func (m *testMember) addPeer(peer *testMember) { m.SetPeers(map[uint64][]string{peer.id: {peer.url}}) }

// startPair returns members 1 and 2 with an established session. Only member 1
// dials at first, so each has seen exactly one reset.
func startPair(t testing.TB, config Config) (first, second *testMember) {
	t.Helper()
	config.ID = 1
	first = startMember(t, config)
	config.ID = 2
	second = startMember(t, config)
	first.addPeer(second)
	mode := ModeUDP
	if config.DisableUDP {
		mode = ModeTCP
	}
	waitForMode(t, first, second, mode)
	second.addPeer(first)
	return first, second
}

func waitForMode(t testing.TB, first, second *testMember, mode Mode) {
	t.Helper()
	waitUntil(t, "mode "+string(mode), func() bool {
		return first.GetLinkStats(second.id).Mode == mode && second.GetLinkStats(first.id).Mode == mode
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting for %s", testTimeout, description)
		}
	}
}

// generateMessages returns count messages of 1 to maxSize bytes, log-uniformly.
func generateMessages(seed uint64, count, maxSize int) [][]byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	source := mathrand.NewChaCha8(key)
	random := mathrand.New(source)
	messages := make([][]byte, count)
	for index := range messages {
		messages[index] = make([]byte, 1+random.IntN(max(maxSize>>random.IntN(12), 1)))
		_, _ = source.Read(messages[index])
	}
	return messages
}

func sendMessages(t testing.TB, from, to *testMember, messages [][]byte) {
	t.Helper()
	for _, message := range messages {
		waitUntil(t, "queue space", func() bool { return from.Send(to.id, message[:len(message)/2], message[len(message)/2:]) })
	}
}

// expectMessages waits until receiver has exactly expected after its first skipCount messages.
func expectMessages(t testing.TB, receiver *testMember, skipCount int, expected [][]byte) {
	t.Helper()
	waitUntil(t, "delivery", func() bool { return len(receiver.getMessages()) >= skipCount+len(expected) })
	if actual := receiver.getMessages()[skipCount:]; !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the %d received messages differ from the %d sent", len(actual), len(expected))
	}
}

// exchangeMessages checks the sequenced channel in both directions at once.
func exchangeMessages(t testing.TB, first, second *testMember, messages [][]byte) {
	t.Helper()
	firstCount, secondCount := len(first.getMessages()), len(second.getMessages())
	sendMessages(t, first, second, messages)
	sendMessages(t, second, first, messages)
	expectMessages(t, first, firstCount, messages)
	expectMessages(t, second, secondCount, messages)
}

// generateTLSConfig returns a mutual-TLS configuration that trusts only its own
// new certificate, which is valid for 127.0.0.1.
func generateTLSConfig(t testing.TB) *tls.Config {
	t.Helper()
	return generateSeededTLSConfig(t, []byte(rand.Text() + rand.Text())[:ed25519.SeedSize], net.IPv4(127, 0, 0, 1))
}

func generateSeededTLSConfig(t testing.TB, seed []byte, addresses ...net.IP) *tls.Config {
	t.Helper()
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotAfter: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC), IPAddresses: addresses,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}
