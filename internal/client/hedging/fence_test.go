package hedging

import "testing"

func TestFloorCoversAbandonedWritesButNoFinishedOrLaterOne(t *testing.T) {
	var fence Fence
	abandoned, finished, later := FencedWrite{Fence: &fence}, FencedWrite{Fence: &fence}, FencedWrite{Fence: &fence}
	_, abandonedNumber := abandoned.NumberCopy()
	finished.NumberCopy()
	finished.Finish()
	finished.Abandon()
	abandoned.Abandon()
	if floor, number := later.NumberCopy(); floor != abandonedNumber || number <= floor {
		t.Errorf("floor=%d number=%d, expected the floor %d and a higher number", floor, number, abandonedNumber)
	}
}

func TestRefusedWriteOutlastsFurtherAbandonmentsUntilItsOwn(t *testing.T) {
	var fence Fence
	refused := FencedWrite{Fence: &fence}
	refused.RecordRefusal()
	_, refusedNumber := refused.NumberCopy()
	for range 1000 {
		other := FencedWrite{Fence: &fence}
		if floor, _ := other.NumberCopy(); floor >= refusedNumber {
			t.Fatalf("floor=%d, expected less than %d", floor, refusedNumber)
		}
		other.Abandon()
	}
	refused.Abandon()
	if floor, number := (&FencedWrite{Fence: &fence}).NumberCopy(); floor != refusedNumber || number <= floor {
		t.Errorf("floor=%d number=%d, expected the floor %d and a higher number", floor, number, refusedNumber)
	}
}
