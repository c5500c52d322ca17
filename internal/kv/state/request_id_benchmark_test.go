package state

import (
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// BenchmarkApplyWithRequestIDs applies the puts of a fleet in which each client has a session and a fence.
// Run it with -benchtime=1x. The captures are those of checkpoints, after which each session is copied.
func BenchmarkApplyWithRequestIDs(b *testing.B) {
	const sessionCount, captureCount, putsPerCapture = 200_000, 2, 1_000_000
	m, random := newScaleMachine(b), rand.New(rand.NewPCG(1, 0))
	m.clusterVersion.Store(uint32(version.Cluster4))
	chooseKey := func() uint64 { return random.Uint64N(uint64(*scaleKeyCount)) }
	m.applyPuts(2**scaleKeyCount, chooseKey)
	b.ReportMetric(m.applyPuts(putsPerCapture, chooseKey), "plain-ns")

	sessions, sequence := make([]requestid.Session, sessionCount), uint64(0)
	for index := range sessions {
		sessions[index] = requestid.Session{Index: uint64(index), Secret: random.Uint64()}
		m.requests.Open(sessions[index], requestid.MinSessionSlots, m.maxSessionSlots)
	}
	m.startCommand = func() []byte {
		session := sessions[random.IntN(sessionCount)]
		sequence++
		return AppendIdentity(AppendFence(nil, requestid.Fence{Session: session, Number: sequence}), requestid.ID{Session: session, Slot: 1, Sequence: sequence}, 1)
	}
	nanoseconds, revision := 0.0, m.Store().Revision()
	for range captureCount {
		m.Capture()
		nanoseconds += m.applyPuts(putsPerCapture, chooseKey)
	}
	b.ReportMetric(nanoseconds/captureCount, "identified-ns")
	if putCount := m.Store().Revision() - revision; putCount != captureCount*putsPerCapture {
		b.Fatalf("%d puts had an effect, expected %d", putCount, captureCount*putsPerCapture)
	}
}
