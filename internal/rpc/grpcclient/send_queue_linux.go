package grpcclient

import "golang.org/x/sys/unix"

// ReadSendQueue returns the zero value unless the connection has a TCP socket of its own.
func (c *Connection) ReadSendQueue() (queue SendQueue) {
	if c.isPolled() || c.socket.raw == nil {
		return queue
	}
	_ = c.socket.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			queue = SendQueue{UnsentBytes: uint64(info.Notsent_bytes), AcknowledgedBytes: info.Bytes_acked}
		}
	})
	queue.IsFull = queue.AcknowledgedBytes > 0 && c.socket.hasBacklog()
	return queue
}
