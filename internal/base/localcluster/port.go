package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below the kernel's ephemeral range, so that no outgoing
// connection takes the port of a member that is restarting. A listener on
// port+portCount is the lock that excludes other callers in any process.
const (
	firstPort       = 11000
	portCount       = 10000
	maxPortAttempts = 1000
)

// ReservePort returns a loopback port that is free for both TCP and UDP. No
// other call returns that port until reservation is closed or the process exits.
func ReservePort() (port int, reservation net.Listener, err error) {
	for range maxPortAttempts {
		port = firstPort + rand.IntN(portCount)
		if reservation, err = net.Listen("tcp", formatLoopbackAddress(port+portCount)); err != nil {
			continue
		}
		if err = checkPortIsFree(port); err == nil {
			return port, reservation, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no free loopback port after %d attempts: %w", maxPortAttempts, err)
}

func checkPortIsFree(port int) error {
	listener, err := net.Listen("tcp", formatLoopbackAddress(port))
	if err != nil {
		return err
	}
	defer listener.Close()
	connection, err := net.ListenPacket("udp", formatLoopbackAddress(port))
	if err != nil {
		return err
	}
	return connection.Close()
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
