package sim

import "time"

// networkInterface limits the sequenced messages of a host. A rate of 0 is unlimited.
type networkInterface struct {
	// All links share one FIFO queue, which sends sendBytesPerSecond and is empty from sendIdleAt on.
	sendBytesPerSecond int
	sendIdleAt         time.Duration
	sentBytes          int
	// receiveBytesPerSecond models the CPU time of decryption and decoding. A paused host receives nothing under this limit.
	receiveBytesPerSecond int
	receiveIdleAt         time.Duration
}

func getTransferDuration(byteCount, bytesPerSecond int) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}

// queueMessage returns the time until the last of byteCount bytes has left the queue.
func (n *networkInterface) queueMessage(now time.Duration, byteCount int) time.Duration {
	n.sentBytes += byteCount
	n.sendIdleAt = max(n.sendIdleAt, now) + getTransferDuration(byteCount, n.sendBytesPerSecond)
	return n.sendIdleAt - now
}

// queueDatagram is queueMessage for a datagram. Its size is ignored, because scenarios scale down only the rate of the entries.
func (n *networkInterface) queueDatagram(now time.Duration) time.Duration {
	return max(n.sendIdleAt-now, 0)
}

func (n *networkInterface) countReceived(now time.Duration, byteCount int) {
	n.receiveIdleAt = now + getTransferDuration(byteCount, n.receiveBytesPerSecond)
}

// getReceiveTime returns the earliest time at which h takes a further sequenced message.
func (h *host) getReceiveTime() time.Duration {
	if h.networkInterface.receiveBytesPerSecond == 0 {
		return 0
	}
	return max(h.networkInterface.receiveIdleAt, h.pausedUntil)
}
