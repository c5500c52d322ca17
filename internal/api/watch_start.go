package api

import (
	"errors"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// watchCreationDelay is the pause before another attempt to create a watch without a start revision.
const watchCreationDelay = 20 * time.Millisecond

// errNeedsRelay asks a relayedWatch to submit the request to its relay.
var errNeedsRelay = errors.New("steadykv: the watch must be created on a peer")

// waitForCurrentRevision precedes a watch without a start revision, which must deliver no write that was
// acknowledged before its request. It returns nil once the store has those writes, or c is interrupted.
func (c *call) waitForCurrentRevision() error {
	for c.GetCause() == nil {
		if c.mustRelay.Load() {
			return errNeedsRelay
		}
		if c.server.reader.WaitLinearizable(c.ctx) == nil {
			break
		}
		if c.isForwarded() {
			c.Interrupt(errStreamMoved)
		} else if err := c.delayWatchCreation(); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) delayWatchCreation() error { return wait.Sleep(c.ctx, watchCreationDelay) }

const (
	// After maxSerialConfirmations without a pause, the watches of a stream that have a start revision share
	// each confirmation of the auth state for confirmationLifetime. clientv3 resumes them one after another.
	maxSerialConfirmations = 16
	confirmationLifetime   = 100 * time.Millisecond
	confirmationPause      = time.Second
)

// authConfirmations counts the read indexes that one watch stream has waited for.
type authConfirmations struct {
	count    int
	lastTime time.Time
}

// isShared reports whether a watch that arrives at now may use the last confirmation.
func (c *authConfirmations) isShared(now time.Time) bool {
	if now.Sub(c.lastTime) >= confirmationPause {
		c.count = 0
	}
	return c.count >= maxSerialConfirmations && now.Sub(c.lastTime) < confirmationLifetime
}

func (c *authConfirmations) record(now time.Time) { c.count, c.lastTime = c.count+1, now }
