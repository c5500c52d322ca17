package snapshot

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestPauseGrowsWithTheWaitForAProcessor(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{timerResolution: 8 * time.Millisecond, 5 * time.Millisecond: 40 * time.Millisecond, time.Second: maxPause} {
		if pause := (&learnerPacer{delay}).computePause(time.Millisecond); pause != expected {
			t.Errorf("pause=%v after lateness=%v, expected %v", pause, delay, expected)
		}
	}
}

func newFirstRequest(t *testing.T) []byte {
	receiver := NewReceiver(ReceiverConfig{Machine: newMachine(t)})
	receiver.BeginImport(1)
	return receiver.NextRequest()
}

func TestOnlyTheFirstRoundAndTheHistoryArePaced(t *testing.T) {
	first, err := decodeRequest(newFirstRequest(t))
	require.NoError(t, err)
	history := request{importedIndex: 1, chunks: mvcc.ChunkRequest{IsHistory: true}}
	if !isBulkRequest(first) || !isBulkRequest(history) || isBulkRequest(request{importedIndex: 1}) || isBulkRequest(request{isFinal: true}) {
		t.Error("expected that only the first round and the history are paced")
	}
}
