package hedging

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestIdleProbeFollowsTheTraffic(t *testing.T) {
	const trafficDuration = 1000 * time.Second
	for name, test := range map[string]struct {
		meanGap, quietInterval, maxDetectionDelay time.Duration
		maxPingCount                              int
	}{
		"busy stream in a fleet":     {time.Millisecond, 6 * time.Second, 100 * time.Millisecond, 0},
		"ten events/s in a fleet":    {100 * time.Millisecond, 6 * time.Second, 1500 * time.Millisecond, 400},
		"quiet stream in a fleet":    {never, 6 * time.Second, 6 * time.Second, 167},
		"quiet stream among several": {never, time.Millisecond, 100 * time.Millisecond, 10_000},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		drawGap := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(test.meanGap)) }
		var probe IdleProbe
		var readCount uint64
		pingCount, isDetected := 0, false
		for now, arrivalTime := time.Duration(0), drawGap(); now <= trafficDuration+test.maxDetectionDelay; {
			for ; arrivalTime <= min(now, trafficDuration); arrivalTime += drawGap() {
				readCount++
			}
			shouldPing, interval := probe.Advance(readCount, test.quietInterval)
			if shouldPing && now < trafficDuration {
				pingCount, readCount = pingCount+1, readCount+1
			} else if shouldPing {
				isDetected = true
			}
			now += interval
		}
		if pingCount > test.maxPingCount || !isDetected {
			t.Errorf("%s: %d pings, expected at most %d; a ping followed the end of the traffic: %t", name, pingCount, test.maxPingCount, isDetected)
		}
	}
}
