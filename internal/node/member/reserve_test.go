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
		// The first interval is that of a flood that is light at first.
		for _, floodInterval := range []time.Duration{100 * time.Millisecond, time.Millisecond} {
			sample := quotaSample{limit: unlimitedUsage, space: storage.Space{CapacityBytes: 1 << 30}}
			sample.limit.RetainedBytes, sample.stats.RetainedBytes = sizeBytes, sizeBytes
			r := newReserve(nil, &sample)
			tryWrite := func(now time.Duration, flow reserveFlow) bool {
				isPermitted := r.checkWrite(now, &reserveWrite{tier: &r.ordinary, flow: flow, cost: cost}, true)
				if isPermitted {
					sample.stats.RetainedBytes += cost
					r.observeSample(&sample, true)
				}
				return isPermitted
			}
			floodBytes := 0
			for now := time.Duration(0); now < duration; now += floodInterval {
				user, key := getFlood(int(now / floodInterval))
				if tryWrite(now, newReserveFlow([]byte(user), []byte(key))) {
					floodBytes += cost
				}
				if now%(2*time.Second) == time.Second && !tryWrite(now, election) {
					t.Fatalf("%s every %v: the election was refused after %v", name, floodInterval, now)
				}
			}
			// A flood ends with the spare space, or while the room still lasts for half of minLightDuration at its rate.
			maxBytes := max(sizeBytes*6/10, 2*sizeBytes-cost*int(minLightDuration/2/floodInterval))
			if floodBytes < sizeBytes/4 || floodBytes > maxBytes {
				t.Errorf("%s every %v: the flood wrote %d bytes, expected %d to %d", name, floodInterval, floodBytes, sizeBytes/4, maxBytes)
			}
		}
	}
}

func TestReserveEndsAsTheMemberGrows(t *testing.T) {
	const quotaBytes, sizeBytes = 1 << 20, minConfiguredReserveBytes
	sample := quotaSample{limit: unlimitedUsage, space: storage.Space{CapacityBytes: 1 << 30}}
	sample.limit.RetainedBytes = quotaBytes
	r := newReserve(nil, &sample)
	for _, step := range []struct {
		// currentSizes and totalSizes are the growth since the alarm, in units of sizeBytes.
		currentSizes, totalSizes float64
		// expected has a letter for each of: a new lease, an update and a critical update.
		expected string
	}{{0, 0, "luc"}, {0, 0.6, "luc"}, {1.1, 1.1, "-uc"}, {1.1, 2.1, "--c"}, {1.1, 3.1, "---"}, {0, 0, "luc"}} {
		// The writes in flight at the alarm have taken the member far beyond its quota.
		sample.stats = mvcc.Stats{CurrentBytes: int64(10*quotaBytes + step.currentSizes*sizeBytes), RetainedBytes: int64(10*quotaBytes + step.totalSizes*sizeBytes)}
		r.observeSample(&sample, true)
		actual := []byte("luc")
		for index, holds := range []bool{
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
		r.observeSample(&sample, true)
		tryGrant(now, "tenant")
		if now%(2*time.Second) == time.Second && !tryGrant(now, "controller") {
			t.Fatalf("the session was refused after %v, beside %d leases", now, sample.leaseCount)
		}
	}
}
