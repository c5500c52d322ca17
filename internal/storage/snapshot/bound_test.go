package snapshot

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

const (
	windowKeyCount, windowValueBytes = 20, 1000
	// windowChunkBytes holds two values of a window.
	windowChunkBytes = 2 * windowValueBytes
)

// movingWindow is a write pattern in which only the last windowKeyCount keys have large values.
type movingWindow struct {
	formatKey func(number int) []byte
	// keepsKeys overwrites a key that leaves the window with an empty value, instead of deleting it.
	keepsKeys bool
	keyCount  int
}

func (w *movingWindow) advance(log *testLog, keyCount int) {
	for range keyCount {
		w.keyCount++
		log.commit(state.NewPutCommand(&pb.PutRequest{Key: w.formatKey(w.keyCount + windowKeyCount), Value: log.makeRandomBytes(windowValueBytes)}))
		if oldest := w.formatKey(w.keyCount); w.keepsKeys {
			log.commit(state.NewPutCommand(&pb.PutRequest{Key: oldest}))
		} else {
			log.commit(state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: oldest}))
		}
		if w.keyCount%windowKeyCount == 0 {
			log.commit(state.NewCompactCommand(log.machine.Store().Revision()))
		}
	}
}

func TestImportIsBoundedWhenWritesExceedLinkRate(t *testing.T) {
	for name, pattern := range map[string]movingWindow{
		"ascending":            {formatKey: makeKey},
		"ascending overwrites": {formatKey: makeKey, keepsKeys: true},
		"descending":           {formatKey: func(number int) []byte { return makeKey(999999 - number) }},
		"ring":                 {formatKey: func(number int) []byte { return makeKey(number % 2000) }},
		"scattered":            {formatKey: func(number int) []byte { return makeKey(number * 7919 % 100003) }},
		"two queues":           {formatKey: func(number int) []byte { return makeKey(number%2*500000 + number) }},
		"descending queues":    {formatKey: func(number int) []byte { return makeKey(900000 - number/200*1000 + number%200) }},
	} {
		for _, responsesPerStart := range []int{3, math.MaxInt} {
			t.Run(fmt.Sprintf("%s/restarts=%t", name, responsesPerStart < math.MaxInt), func(t *testing.T) {
				t.Parallel()
				log, member, window := newTestLog(t, 1), newTestMember(t), pattern
				window.advance(log, windowKeyCount)
				source := &Source{Machine: log.machine, ChunkBytes: windowChunkBytes}
				for window.keyCount < 3000 {
					member.receiver.BeginImport(log.getLastIndex())
					member.transfer(source, min(responsesPerStart, 500), func() {
						window.advance(log, 6)
						for log.machine.Store().TrimStep() {
						}
						member.maintain(100000)
						maxBytes := log.machine.Store().Stats().CurrentBytes*2 + 2*windowKeyCount*windowValueBytes
						if retainedBytes := member.getMachine().Store().Stats().RetainedBytes; retainedBytes > maxBytes {
							t.Fatalf("the store retains %d bytes after %d keys, expected at most %d", retainedBytes, window.keyCount, maxBytes)
						}
						if stats := member.storage.Stats(); stats.TotalBytes-stats.FreeBytes > 2*maxBytes {
							t.Fatalf("the directory has %+v after %d keys, expected at most %d bytes", stats, window.keyCount, 2*maxBytes)
						}
					})
					window.advance(log, 6)
					if responsesPerStart < math.MaxInt {
						member.sync()
						member.losePower(log.random)
					}
				}
				log.commitPuts(0, 1, 1)
				log.commit(state.NewCompactCommand(log.machine.Store().Revision()))
				importAll(member, log)
				member.transfer(source, math.MaxInt, func() {})
				requireSameState(t, member.getMachine(), log.machine)
			})
		}
	}
}

func TestImportOvertakesQueueSlowerThanLink(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 2000, 1)
	window := movingWindow{formatKey: func(number int) []byte { return makeKey(2000 + number) }}
	window.advance(log, windowKeyCount)
	source := &Source{Machine: log.machine, ChunkBytes: 2 * windowChunkBytes}
	for member.receiver.BeginImport(0); ; {
		member.transfer(source, 1000, func() { window.advance(log, 3) })
		if request := member.getMachine().Store().Receiver().MakeImportRequest(); request.IsAtStart() {
			return
		}
		if window.keyCount > 3000 {
			t.Fatalf("no round reached the last key during %d writes", window.keyCount)
		}
	}
}

func TestRequestIsBoundedWithLongKeys(t *testing.T) {
	const keyCount, keyBytes, maxRequestBytes = 80, 1 << 20, 64 << 20
	log, machine := newTestLog(t, 1), newMachine(t)
	for number := range keyCount {
		log.commit(state.NewPutCommand(&pb.PutRequest{Key: append(makeKey(number), bytes.Repeat([]byte{'k'}, keyBytes)...)}))
	}
	receiver := NewReceiver(ReceiverConfig{Machine: machine, ApplyTransfer: func(record []byte) error { return machine.ApplyTransfer(record, 0) }})
	receiver.BeginImport(0)
	stream := (&Source{Machine: log.machine}).Open(receiver.NextRequest())
	for isLast := false; !isLast; log.commitPuts(0, 1, 1) {
		message, _ := stream.Next()
		var err error
		isLast, err = receiver.HandleResponse(0, message)
		require.NoError(t, err)
	}
	if requestBytes := len(receiver.NextRequest()); requestBytes > maxRequestBytes {
		t.Fatalf("the request has %d bytes, expected at most %d", requestBytes, maxRequestBytes)
	}
}
