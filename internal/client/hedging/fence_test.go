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

func TestRejectedWriteOutlastsFurtherAbandonmentsUntilItsOwn(t *testing.T) {
	var fence Fence
	rejected := FencedWrite{Fence: &fence}
	rejected.RecordRejection()
	_, rejectedNumber := rejected.NumberCopy()
	for range 1000 {
		other := FencedWrite{Fence: &fence}
		if floor, _ := other.NumberCopy(); floor >= rejectedNumber {
			t.Fatalf("floor=%d, expected less than %d", floor, rejectedNumber)
		}
		other.Abandon()
	}
	rejected.Abandon()
	if floor, number := (&FencedWrite{Fence: &fence}).NumberCopy(); floor != rejectedNumber || number <= floor {
		t.Errorf("floor=%d number=%d, expected the floor %d and a higher number", floor, number, rejectedNumber)
	}
}
