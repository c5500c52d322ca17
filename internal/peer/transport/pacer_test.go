package transport

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestPacerToleratesJitter(t *testing.T) {
	pacer, sample, random := backgroundPacer{}, tcpSample{minRoundTrip: time.Millisecond}, rand.New(rand.NewPCG(1, 1))
	for range 500 {
		sample.roundTrip = sample.minRoundTrip + time.Duration(random.IntN(2))*10*time.Millisecond
		sample.acknowledgedBytes += uint64(pacer.rate * minPacerInterval.Seconds())
		pacer.updateRate(minPacerInterval, sample)
	}
	if pacer.rate < initialBackgroundRate {
		t.Errorf("rate=%.0f with half of the samples delayed, expected at least %d", pacer.rate, initialBackgroundRate)
	}
}

// simulatePacer returns the mean rate and queueing delay of a minute on a path with a
// bottleneck of capacity bytes per second, to whose round trip getDelay adds every 20 ms.
func simulatePacer(capacity float64, getDelay func() time.Duration) (meanRate float64, meanQueueDelay time.Duration) {
	const stepCount = int(time.Minute / time.Millisecond)
	pacer, sample := backgroundPacer{}, tcpSample{minRoundTrip: time.Millisecond}
	var queuedBytes float64
	var delay, elapsed time.Duration
	for step := range stepCount {
		if step%20 == 0 {
			delay = getDelay()
		}
		// TCP's window limits the queue to 50 ms.
		queuedBytes = min(queuedBytes+pacer.rate/1000, capacity/20)
		deliveredBytes := min(queuedBytes, capacity/1000)
		queuedBytes, sample.acknowledgedBytes = queuedBytes-deliveredBytes, sample.acknowledgedBytes+uint64(deliveredBytes)
		queueDelay := time.Duration(queuedBytes / capacity * float64(time.Second))
		meanQueueDelay += queueDelay / time.Duration(stepCount)
		elapsed += time.Millisecond
		if elapsed >= max(minPacerInterval, pacer.previous.roundTrip) {
			sample.roundTrip = sample.minRoundTrip + delay + queueDelay
			pacer.updateRate(elapsed, sample)
			elapsed = 0
		}
	}
	return float64(sample.acknowledgedBytes) / time.Minute.Seconds(), meanQueueDelay
}

func TestPacerTellsDelayFromItsOwnQueue(t *testing.T) {
	const capacity = 50 << 20
	random := rand.New(rand.NewPCG(1, 1))
	for name, getDelay := range map[string]func() time.Duration{
		"none":   func() time.Duration { return 0 },
		"steady": func() time.Duration { return 5 * time.Millisecond },
		"jitter": func() time.Duration { return time.Duration(random.Int64N(int64(10 * time.Millisecond))) },
	} {
		if rate, queueDelay := simulatePacer(capacity, getDelay); rate < capacity/2 || queueDelay > 20*time.Millisecond {
			t.Errorf("delay %s: rate=%.0f queueDelay=%v, expected at least %d and at most 20ms", name, rate, queueDelay, capacity/2)
		}
	}
}
