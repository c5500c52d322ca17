package mvcc

import (
	"errors"
	"fmt"
	"math"
	"syscall"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

// exhaustedLog fails its next failureCount reads.
type exhaustedLog struct {
	*memoryLog
	failureCount int
}

func (l *exhaustedLog) ReadValue(address uint64, destination []byte) error {
	l.failureCount--
	if l.failureCount >= 0 {
		return syscall.EMFILE
	}
	return l.memoryLog.ReadValue(address, destination)
}

func TestApplierRepeatsTransientReadOfEvictedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, Config{MemoryBytes: 256 << 10})
		log := &exhaustedLog{memoryLog: store.log}
		store.config.Values = log
		for index := range 100 {
			store.mustApply(t, makePut(fmt.Sprint("key/", index), makeSeededValue(index, 8<<10)))
			store.EvictExcessValues()
		}
		compareAll := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("key/"), RangeEnd: []byte("key0"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL}}}
		require.NoError(t, store.PrepareTxn(AppendTxn(nil, compareAll), DigestAssumesEquality, CompareHints{}))
		for failureCount, expected := range map[int]error{3: nil, math.MaxInt: syscall.EMFILE} {
			log.failureCount = failureCount
			if response, err := store.apply(compareAll); !errors.Is(err, expected) || response.GetSucceeded() != (expected == nil) {
				t.Errorf("failureCount=%d: the compare returned %v, %v, expected the error %v", failureCount, response, err, expected)
			}
		}
	})
}
