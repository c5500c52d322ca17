package member

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

func TestDiskStaysBlockedBetweenLongSyncs(t *testing.T) {
	for disk, expected := range map[health.Disk]bool{
		{PendingAge: 2 * time.Second, PeakSync: 20 * time.Second}:  true,
		{PendingAge: 2 * time.Second, PeakSync: 2 * time.Second}:   false,
		{PendingAge: time.Millisecond, PeakSync: 20 * time.Second}: false,
	} {
		if isBlocked := isSyncBlocked(disk); isBlocked != expected {
			t.Errorf("isSyncBlocked(%+v) = %t, expected %t", disk, isBlocked, expected)
		}
	}
}
