package frontend

// ReleasePresumedClients serves the connections that the current drain holds or expects, once for each drain.
// The server must be fast again. A client that has an alternative then shows it by its next redirected call, at
// no cost, whereas one that has none and misses its trial would wait for drainTiming.repeatedHold.
func (f *Frontend) ReleasePresumedClients() {
	if d := f.drain.Load(); d != nil && d.hasSentGoAways.Load() {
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

// isReleased reports whether the connection stays, whatever the trial shows.
func (t *trial) isReleased() bool {
	select {
	case <-t.released:
		return true
	default:
		return t.drain.ctx.Err() != nil
	}
}
