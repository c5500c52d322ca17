package frontend

import "time"

// ReleasePresumedClients serves the connections that the current drain holds or expects, once for each drain.
// The server must be fast again. A client that has an alternative then shows it by its next redirected call, at
// no cost, whereas one that has none and misses its trial would wait for drainTiming.repeatedHold.
func (f *Frontend) ReleasePresumedClients() {
	if d := f.drain.Load(); d != nil && d.hasSentGoAways.Load() {
		d.resumedTime.Store(new(time.Now()))
		d.holds.releaseOnce.Do(d.holds.releaseAllAddresses)
	}
}

// releaseAllAddresses keeps a fleet held, whose return would starve a throttled process again.
func (t *holdTable) releaseAllAddresses() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	awayCount := 0
	for _, address := range t.addresses {
		awayCount += address.countAway()
	}
	if awayCount > maxBurstConnections {
		return
	}
	for _, address := range t.addresses {
		address.releaseConnections()
	}
}

// hasResumed reports whether the server is fast at present and holds no fleet, so that a longer trial delays no call.
func (d *drain) hasResumed() bool {
	resumedTime := d.resumedTime.Load()
	return resumedTime != nil && time.Since(*resumedTime) < d.timing.busyDuration && d.frontend.CountHeldConnections() <= maxBurstConnections
}

// isReleased reports whether the connection stays, whatever the trial shows.
func (t *trial) isReleased() bool {
	select {
	case <-t.released:
		return true
	default:
		return t.drain.ctx.Err() != nil
	}
}
