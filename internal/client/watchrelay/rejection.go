package watchrelay

import "context"

// RejectCreation answers the client's create request with reason, instead of Submit. It requires a Relay.
// It waits for a call of Run and for the responses to all earlier create requests, or until Close.
func (d *Driver) RejectCreation(reason string) error {
	d.mutex.Lock()
	defer d.unlock()
	for relay := d.protocol.(*Relay); !d.isClosed; d.changed.Wait() {
		// Before Run, the responses that preceded a Handover may still be unsent.
		if d.current != nil && len(relay.creating) == 0 && relay.fragmented == nil {
			return relay.sendRejection(reason)
		}
	}
	return context.Canceled
}
