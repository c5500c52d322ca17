package grpcserver

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// When a server dies, HAProxy resets each stream that has no response headers with REFUSED_STREAM, even if the server
// has executed it. gRPC then repeats the call. So a call that must not be repeated starts only once the balancer has
// its response headers, which the response to a following PING proves. That costs a round trip, so direct clients are exempt.

// confirmationPrefix starts the payload of that PING. The stream ID follows in 4 bytes, big-endian.
const confirmationPrefix = "call"

// isBalancerSetting reports whether setting lets the server open streams. No gRPC library does, because gRPC has
// no server push. HAProxy announces the same limit to servers as to clients.
func isBalancerSetting(setting http2.Setting) bool {
	return setting.ID == http2.SettingMaxConcurrentStreams && setting.Val > 0
}

// IsBalancer reports whether the client has sent a setting for which isBalancerSetting holds.
func (c *Connection) IsBalancer() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isBalancer
}

// confirmHeaders returns once the call may take effect. It requires the connection's mutex.
func (s *stream) confirmHeaders() error {
	c := s.connection
	if !c.isBalancer || !s.call.method.isUnrepeatable || s.hasSentHeaders || s.isRemoved {
		return nil
	}
	s.addHeaders()
	c.output.AddFrame(http2.FramePing, 0, 0, binary.BigEndian.AppendUint32([]byte(confirmationPrefix), s.id))
	c.startFlush()
	for !s.isConfirmed {
		if err := s.waitForChange(); err != nil {
			return err
		}
	}
	return nil
}

// handleConfirmation ignores the responses to other pings.
func (c *Connection) handleConfirmation(payload [grpcwire.PingBytes]byte) {
	if string(payload[:len(confirmationPrefix)]) != confirmationPrefix {
		return
	}
	if s := c.streams[binary.BigEndian.Uint32(payload[len(confirmationPrefix):])]; s != nil {
		s.isConfirmed = true
		s.changed.Broadcast()
	}
}
