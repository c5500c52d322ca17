package wal

import (
	"bytes"
	"sync"
	"testing"
)

func TestReadIsUnaffectedByReuseOfSyncedData(t *testing.T) {
	f := newFixture(t)
	for range 100 {
		record, _ := f.appendRecord(256 << 10)
		expected := bytes.Clone(record.Data)
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for !f.log.IsSynced(record.Address) {
					actual := make([]byte, len(expected))
					if err := f.log.ReadValue(record.Address, actual); err != nil || !bytes.Equal(actual, expected) {
						t.Errorf("read at address %#x: err=%v, expected the appended data", record.Address, err)
						return
					}
				}
			})
		}
		_, err := f.flush()
		f.requireNoError(err)
		clear(record.Data)
		readers.Wait()
	}
}
