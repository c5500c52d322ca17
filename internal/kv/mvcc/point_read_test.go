package mvcc

import (
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
)

func (m *storeMutex) waitForQueuedReads(readCount int) {
	for queuedCount := 0; queuedCount < readCount; runtime.Gosched() {
		m.queueMutex.Lock()
		queuedCount = len(m.queuedReads)
		m.queueMutex.Unlock()
	}
}

func TestWaitingPointReadsLeaveTheLockToTheApplier(t *testing.T) {
	for _, value := range []string{"small", strings.Repeat("large", 1<<18)} {
		for _, readCount := range []int{maxQueuedReads, 2 * maxQueuedReads} {
			store := newTestStore(t, Config{})
			store.mustApply(t, makePut("key", value))
			_, err := store.ApplyTxn(AppendPut(nil, &pb.PutRequest{Key: []byte("other")}), 0, ApplyOptions{KeepsLock: true})
			require.NoError(t, err)
			var readers sync.WaitGroup
			for range readCount {
				readers.Go(func() {
					response, err := store.Range(&pb.RangeRequest{Key: []byte("key")})
					if err != nil || response.Header.Revision != 3 || string(response.Kvs[0].Value) != value {
						t.Errorf("a read failed with %v, or lacks the value or revision 3", err)
					}
				})
			}
			store.mutex.waitForQueuedReads(maxQueuedReads)
			store.ReleaseLock()
			if len(value) < maxReadCopyBytes && readCount == maxQueuedReads {
				if !store.mutex.TryLock() {
					t.Fatal("the readers own the lock after the applier has released it")
				}
				readers.Wait()
				store.mutex.Unlock()
			}
			readers.Wait()
		}
	}
}
