package member

import (
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage"
)

func TestFloodOfTheReserveIsBoundedAndStarvesNoElection(t *testing.T) {
	const sizeBytes, cost, duration = minConfiguredReserveBytes, 800, 5 * time.Minute
	election := newReserveFlow([]byte("apiserver"), []byte("/registry/leases/kube-system/scheduler"))
	for name, getFlood := range map[string]func(index int) (user, key string){
		"sibling prefix": func(index int) (string, string) { return "apiserver", fmt.Sprint("/registry/leases/nodes/", index) },
		"new prefixes":   func(index int) (string, string) { return "apiserver", fmt.Sprint("/agents/", index, "/key") },
		"other user":     func(index int) (string, string) { return "tenant", fmt.Sprint("/", index, "/key") },
		"many resources": func(index int) (string, string) { return "apiserver", fmt.Sprint("/registry/", index%20, "/key") },
	} {
		ledger, spentBytes := newReserveLedger(), 0
		ledger.setSize(sizeBytes)
		tryWrite := func(now time.Duration, flow reserveFlow) bool {
			isPermitted := ledger.permitsWrite(now, &flow, cost, true)
			if isPermitted {
				ledger.recordWrite(now, &flow, cost)
				spentBytes += cost
			}
			return isPermitted
		}
		for index := range int(duration / time.Millisecond) {
			now := time.Duration(index) * time.Millisecond
			user, key := getFlood(index)
			tryWrite(now, newReserveFlow([]byte(user), []byte(key)))
			if index%500 == 499 && !tryWrite(now, election) {
				t.Fatalf("%s: the election was refused after %v", name, now)
			}
		}
		if expected := int(sizeBytes * duration / reserveRefillDuration); spentBytes < expected*9/10 || spentBytes > expected+sizeBytes/2 {
			t.Errorf("%s: %d bytes were spent, expected about %d", name, spentBytes, expected)
		}
	}
}

func TestReserveEndsAsTheMemberGrows(t *testing.T) {
	const quotaBytes, sizeBytes = 1 << 20, minConfiguredReserveBytes
	sample := quotaSample{limit: unlimitedUsage, space: storage.Space{CapacityBytes: 1 << 30}, revision: 7}
	sample.limit.RetainedBytes = quotaBytes
	r := newReserve(nil, &sample)
	for _, step := range []struct {
		// currentSizes and totalSizes are the growth since the alarm, in units of sizeBytes.
		currentSizes, totalSizes float64
		// expected has a letter for each of: a compaction, a new lease, an update and a critical update.
		expected string
	}{{0, 0, "-luc"}, {0, 0.6, "Cluc"}, {0.6, 0.6, "--uc"}, {0.6, 2.1, "C--c"}, {0.6, 3.1, "C---"}, {0, 0, "-luc"}} {
		// The writes in flight at the alarm have taken the member far beyond its quota.
		sample.stats = mvcc.Stats{CurrentBytes: int64(10*quotaBytes + step.currentSizes*sizeBytes), RetainedBytes: int64(10*quotaBytes + step.totalSizes*sizeBytes)}
		r.observeSample(reserveRetention, &sample, true)
		actual := []byte("Cluc")
		for index, holds := range []bool{
			r.chooseCompaction(reserveRetention, &sample) == sample.revision,
			r.checkWrite(0, &reserveWrite{tier: &r.ordinary, cost: 1, addsData: true}, false),
			r.checkWrite(0, &reserveWrite{tier: &r.ordinary, cost: 1, growthBytes: 8}, false),
			r.checkWrite(0, &reserveWrite{tier: &r.critical, cost: 1}, false),
		} {
			if !holds {
				actual[index] = '-'
			}
		}
		if string(actual) != step.expected {
			t.Errorf("%+v: the outcomes are %s", step, actual)
		}
	}
}
