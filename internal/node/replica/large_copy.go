package replica

// largeCopyBytes is the size from which a copy into new memory takes milliseconds. A leader copies
// an entry once for each peer and twice for itself, which together can exceed the followers' silence timeout.
const largeCopyBytes = 4 << 20

// sendHeartbeatsAfterCopy keeps a leader audible within a Step that has just copied byteCount bytes.
func (o *outbox) sendHeartbeatsAfterCopy(byteCount int) {
	if byteCount < largeCopyBytes {
		return
	}
	o.hasLargeCopy = o.isLeader()
	for _, heartbeat := range o.core.ListExtraHeartbeats() {
		o.sendRaftMessage(&heartbeat)
	}
}
