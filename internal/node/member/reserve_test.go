package member

import (
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

func TestFloodOfTheReserveIsBoundedAndStarvesNoElection(t *testing.T) {
	const sizeBytes, cost, duration = minConfiguredReserveBytes, 800, 10 * time.Minute
	election := newReserveFlow([]byte("apiserver"), []byte("/registry/leases/kube-system/scheduler"))
	for name, getFlood := range map[string]func(index int) (user, key string){
		"sibling prefix": func(index int) (string, string) { return "apiserver", fmt.Sprint("/registry/leases/nodes/", index) },
		"new prefixes":   func(index int) (string, string) { return "apiserver", fmt.Sprint("/agents/", index, "/key") },
		"other user":     func(index int) (string, string) { return "tenant", fmt.Sprint("/", index, "/key") },
		"many resources": func(index int) (string, string) { return "apiserver", fmt.Sprint("/registry/", index%5, "/key") },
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
			if index%200 == 199 && !tryWrite(now, election) {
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
	}{{0, 0, "-luc"}, {0, 0.6, "Cluc"}, {1.1, 1.1, "--uc"}, {1.1, 2.1, "C--c"}, {1.1, 3.1, "C---"}, {0, 0, "-luc"}} {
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

func TestFloodOfShortLeasesLeavesRoomForAnotherUsersSession(t *testing.T) {
	const ttl = time.Minute
	sample := quotaSample{limit: unlimitedUsage, space: storage.Space{CapacityBytes: 1 << 30}}
	sample.limit.IndexBytes = reserveDivisor * minConfiguredReserveBytes
	sample.stats = mvcc.Stats{IndexBytes: sample.limit.IndexBytes, CurrentIndexBytes: sample.limit.IndexBytes}
	r := newReserve(nil, &sample)
	var expiryTimes []time.Duration
	tryGrant := func(now time.Duration, user string) bool {
		isPermitted := r.checkWrite(now, &reserveWrite{tier: &r.ordinary, flow: newReserveFlow([]byte(user), nil), cost: state.LeaseMemoryBytes, addsData: true}, true)
		if isPermitted {
			expiryTimes = append(expiryTimes, now+ttl)
		}
		return isPermitted
	}
	for now := time.Duration(0); now < 5*ttl; now += time.Millisecond {
		for len(expiryTimes) > 0 && expiryTimes[0] <= now {
			expiryTimes = expiryTimes[1:]
		}
		sample.leaseCount = int64(len(expiryTimes))
		r.observeSample(now, &sample, true)
		tryGrant(now, "tenant")
		if now%(2*time.Second) == time.Second && !tryGrant(now, "controller") {
			t.Fatalf("the session was refused after %v, beside %d leases", now, sample.leaseCount)
		}
	}
}
