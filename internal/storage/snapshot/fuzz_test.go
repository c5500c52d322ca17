package snapshot

import (
	"bytes"
	"testing"

	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

// recordTransfer returns a log and the messages, without their checksums, of a
// whole transfer from it to an empty machine.
func recordTransfer(f *testing.F) (log *testLog, requests, responses [][]byte) {
	log = newTestLog(f, 1)
	for range 40 {
		log.commitRandom(8, 2)
	}
	receiver := newMemoryReceiver(newMachine(f))
	for receiver.BeginImport(1); receiver.GetPhase() != PhaseNone; {
		request := receiver.NextRequest()
		requests = append(requests, request[:len(request)-checksumBytes])
		stream := (&Source{Machine: log.machine, ChunkBytes: 400}).Open(request)
		for isLast := false; !isLast; {
			var message []byte
			message, isLast = stream.Next()
			responses = append(responses, message[:len(message)-checksumBytes])
			_, err := receiver.HandleResponse(0, message)
			require.NoError(f, err)
		}
	}
	return log, requests, responses
}

func newMemoryReceiver(machine *state.Machine) *Receiver {
	return NewReceiver(ReceiverConfig{Machine: machine, ApplyTransfer: func(record []byte) error { return machine.ApplyTransfer(record, 0) }})
}

func FuzzRequest(f *testing.F) {
	log, requests, _ := recordTransfer(f)
	for _, request := range requests {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		stream := (&Source{Machine: log.machine, ChunkBytes: 1}).Open(appendChecksum(bytes.Clone(request)))
		defer stream.Close()
		for range 1000 {
			message, isLast := stream.Next()
			if _, err := decodeResponse(message); err != nil || isLast {
				require.NoError(t, err)
				return
			}
		}
		t.Fatal("the stream does not end")
	})
}

// FuzzResponse replaces one response of a valid transfer.
func FuzzResponse(f *testing.F) {
	_, _, responses := recordTransfer(f)
	for index, response := range responses {
		f.Add(uint8(index), response)
	}
	f.Fuzz(func(t *testing.T, replacedIndex uint8, replacement []byte) {
		machine := newMachine(t)
		receiver, store := newMemoryReceiver(machine), machine.Store()
		for index, response := range responses {
			if index == int(replacedIndex) {
				response = replacement
			}
			before := store.Stats()
			if _, err := receiver.HandleResponse(0, appendChecksum(bytes.Clone(response))); err != nil && store.Stats() != before {
				t.Fatalf("a response that failed with %q changed the store", err)
			}
		}
		for store.TrimStep() {
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	const maxBytes = 8
	f.Add([]byte("\x03\x00\x00\x00abcd"))
	f.Add([]byte("\x09\x00\x00\x00123456789"))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		message, err := readFrame(reader, maxBytes)
		if err == nil && (len(message) > maxBytes || !bytes.Equal(message, data[frameHeaderBytes:len(data)-reader.Len()])) {
			t.Fatalf("read %q from %q, expected the at most %d bytes that were consumed after the header", message, data, maxBytes)
		}
	})
}
