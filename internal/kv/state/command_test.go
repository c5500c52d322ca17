package state

import (
	"errors"
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func encodeCheckedBatch(commands ...Command) []byte {
	return AppendBatch([]byte("prefix"), BatchHeader{Member: 1, Incarnation: 2, Sequence: 1, HasChecksum: true}, commands)[len("prefix"):]
}

func TestCorruptedBatchIsNeitherAcceptedNorApplied(t *testing.T) {
	m, data := newTestMachine(t), encodeCheckedBatch(NewLeaseGrantCommand(1, 10), NewLeaseGrantCommand(2, 10))
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if err := VerifyBatch(data); err == nil {
			t.Fatalf("VerifyBatch accepted a batch with bit %d inverted", bit)
		}
		if _, err := m.Apply(&raft.Entry{Index: 1, Type: raft.EntryCommand, Data: data}, 0); err == nil || m.Leases().Len() != 0 {
			t.Fatalf("bit %d: Apply returned %v and granted %d leases", bit, err, m.Leases().Len())
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	m.applyEntry(raft.EntryCommand, data)
	if m.Leases().Len() != 2 {
		t.Fatalf("the intact batch granted %d leases, expected 2", m.Leases().Len())
	}
}

func FuzzVerifyBatch(f *testing.F) {
	f.Add(encodeCheckedBatch(NewCompactCommand(1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := VerifyBatch(encodeCheckedBatch(data)); err != nil {
			t.Fatal(err)
		}
		if header, _ := DecodeBatchHeader(data); VerifyBatch(data) == nil && header.HasChecksum {
			end := len(data) - 1
			if err := VerifyBatch(append(data[:end:end], data[end]^1)); !errors.Is(err, errCorruptedBatch) {
				t.Fatalf("%x with its last byte changed has error %v", data, err)
			}
		}
	})
}

// BenchmarkBatchChecksum encodes and verifies a batch of ten commands.
func BenchmarkBatchChecksum(b *testing.B) {
	for _, commandBytes := range []int{256, 4000} {
		commands := make([]Command, 10)
		for index := range commands {
			commands[index] = make(Command, commandBytes)
		}
		for _, hasChecksum := range []bool{false, true} {
			b.Run(fmt.Sprintf("bytes=%d/checksum=%t", commandBytes, hasChecksum), func(b *testing.B) {
				var data []byte
				for b.Loop() {
					data = AppendBatch(data[:0], BatchHeader{HasChecksum: hasChecksum}, commands)
					if err := VerifyBatch(data); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
