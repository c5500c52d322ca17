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
