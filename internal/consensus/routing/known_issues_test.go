package routing

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestLossThatBeginsUnderSaturatingLargeWritesCausesAHandoff(t *testing.T) {
	knownbug.ExpectFailure(t, 602, "the lossy leader has kept its term")
	c := newCluster(t, 1, 5, 0)
	c.byteRate = 0
	c.run(time.Minute)
	c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond})
	c.commitLargeWrites(500*millisecond, 20*time.Second)
	c.expectHandoffs(0)
	c.setFault(1, fault{isSendingLargeWrite: true, sendDelay: 200 * millisecond, sendLoss: 0.3})
	c.commitLargeWrites(600*millisecond, 3*largeWriteBudget)
	if c.leaderID == 1 {
		t.Error("the lossy leader has kept its term")
	}
}
