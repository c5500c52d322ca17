//go:build !linux

package transport

// Other systems run without the optimizations of socket_linux.go.

func shortenRetransmissions(int)      {}
func tolerateLoss(int)                {}
func setUnsentLimit(int, int)         {}
func setPacingRate(int, float64)      {}
func sampleTCP(int) (tcpSample, bool) { return tcpSample{}, false }
func configureUDP(int) bool           { return false }
func encodeSegmentSize(int) []byte    { return nil }
func decodeSegmentSize([]byte) int    { return 0 }
