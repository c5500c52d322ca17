package quota

import (
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/test/harness"
)

// With a session, members delay the trim after a compaction, and history does not count until the trim.
func TestQuotaHoldsAfterCompactionWithRequestIDs(t *testing.T) {
	const quotaBytes, valueBytes = 16 << 20, 64 << 10
	f := startFixture(t, make([]machine, 1), fmt.Sprint("--quota-backend-bytes=", quotaBytes))
	harness.WaitUntil(t, "a session opens", func() bool {
		_, err := harness.OpenSession(harness.NewContext(t), f.client.ActiveConnection(), requestid.MinSessionSlots)
		return err == nil
	})
	overwrite := newPuts(1, 1, 0, valueBytes)
	for range 3 {
		f.fillStore(overwrite, 8*quotaBytes/valueBytes)
		f.recoverStore()
	}
}
