package fairness

import (
	"fmt"
	"testing"
)

func TestCriticalCallsGetMostOfTheCapacityButNotAll(t *testing.T) {
	const callCount = 900
	var waiting queue
	isCritical := map[*waiter]bool{}
	for index := range 2 * callCount {
		class := Class{User: fmt.Sprint(index % 200), Key: []byte("/events/key")}
		if index%2 == 0 {
			class = Class{User: "1", Key: []byte("/leases/key"), IsCritical: true}
		}
		added := newWaiter(CallCost)
		isCritical[added] = class.IsCritical
		waiting.add(new(NewFlow(class)), added)
	}
	criticalCount := 0
	for range callCount {
		if isCritical[waiting.getNext()] {
			criticalCount++
		}
		waiting.serveNext()
	}
	if criticalCount < 750 || criticalCount > 850 {
		t.Errorf("%d of the first %d calls were critical, expected about 800", criticalCount, callCount)
	}
}
