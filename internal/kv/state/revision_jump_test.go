package state

import (
	"math"
	"testing"
	"time"
)

func getYearMicros(year int) int64 {
	return time.Date(year, time.March, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
}

// maxTestWriteRate is in revisions per second.
const maxTestWriteRate = 500_000

func TestLaterJumpFromOneCopyExceedsEarlierHistory(t *testing.T) {
	// The copy's last jump had the clock of copyYear. Both jumps from it have that of year, an hour apart.
	for _, copyYear := range []int{1970, 2027, 2100, 9999} {
		for _, year := range []int{1970, 2027, 2028, 2100, 9999} {
			copied := ComputeJumpTarget(100, getYearMicros(copyYear)) + 1000
			lostRevision := copied + 60*maxTestWriteRate
			clock := getYearMicros(year) + time.Minute.Microseconds()
			for jumpCount := range 2 {
				target := ComputeJumpTarget(copied, clock)
				if target < lostRevision || target >= maxExactRevision {
					t.Errorf("jump %d in %d from a copy of %d reaches revision %d, expected at least %d", jumpCount, year, copyYear, target, lostRevision)
				}
				lostRevision, clock = target+3600*maxTestWriteRate, clock+time.Hour.Microseconds()
			}
		}
	}
}

func TestRightClockOrdersJumpsFromDifferentCopies(t *testing.T) {
	clock := getYearMicros(2027)
	newerCopy := ComputeJumpTarget(100, clock) + 1000
	lostRevision := ComputeJumpTarget(newerCopy, clock+1e6) + maxTestWriteRate
	if target := ComputeJumpTarget(100, clock+2e6); target <= lostRevision {
		t.Errorf("the jump from the older copy reaches revision %d, expected above %d", target, lostRevision)
	}
}

func TestRevisionStaysExactAfterManyJumps(t *testing.T) {
	lastRightClock := revisionEpoch + maxClockRevision
	for _, clock := range []int64{0, getYearMicros(2027), getYearMicros(2100), lastRightClock, getYearMicros(9999), math.MaxInt64} {
		for _, revision := range []int64{1, ComputeJumpTarget(1, lastRightClock)} {
			// Each boot has the same clock, which makes each jump as long as it can be.
			for jumpCount := range 200_000 {
				target := ComputeJumpTarget(revision, clock)
				if target < revision+1e6 || target >= maxExactRevision {
					t.Fatalf("jump %d with clock %d goes from revision %d to %d", jumpCount, clock, revision, target)
				}
				revision = target + 1000
			}
		}
	}
}
