package transport

import (
	"testing"
	"time"
)

// controlledPath feeds a congestionController one sample every millisecond.
type controlledPath struct {
	congestionController
	roundTrip roundTripEstimator
	now       time.Duration
}

func newControlledPath(window int) *controlledPath {
	path := &controlledPath{congestionController: congestionController{window: window}}
	path.roundTrip.addSample(4 * time.Millisecond)
	return path
}

func (p *controlledPath) addSamples(duration, queueDelay time.Duration, isLimited bool) {
	for end := p.now + duration; p.now < end; p.now += time.Millisecond {
		p.isLimited, p.peakInFlight = isLimited, 1000
		if isLimited {
			p.peakInFlight = p.window
		}
		p.addSample(p.now, p.now, p.roundTrip.base+queueDelay, p.roundTrip.getDelayLimit(), &p.roundTrip)
	}
}

func TestWindowSurvivesDelayThatTheSenderDidNotCause(t *testing.T) {
	for name, test := range map[string]struct {
		duration  time.Duration
		isLimited bool
	}{
		"short delay": {queueConfirmation / 2, true},
		"idle sender": {queueConfirmation + 2*minRoundDuration, false},
	} {
		path := newControlledPath(initialWindowBytes)
		path.addSamples(test.duration, 15*time.Millisecond, test.isLimited)
		path.addSamples(2*minRoundDuration, 0, false)
		if path.window != initialWindowBytes {
			t.Errorf("%s: window=%d, expected %d", name, path.window, initialWindowBytes)
		}
	}
}

func TestLongQueueReducesWindowAtOnce(t *testing.T) {
	path := newControlledPath(initialWindowBytes)
	path.addSamples(2*minRoundDuration, 50*time.Millisecond, true)
	if path.window >= initialWindowBytes {
		t.Errorf("window=%d, expected less than %d", path.window, initialWindowBytes)
	}
}

func TestSmallWindowGrowsAfterOneHighLossSample(t *testing.T) {
	path := newControlledPath(minWindowBytes)
	for index := range lossSampleSize {
		path.recordOutcome(index < lossSampleSize*45/100)
	}
	path.addSamples(2*lossSampleLifetime, 2*time.Millisecond, true)
	if path.window < initialWindowBytes {
		t.Errorf("window=%d after %v without a queue, expected at least %d", path.window, path.now, initialWindowBytes)
	}
}
