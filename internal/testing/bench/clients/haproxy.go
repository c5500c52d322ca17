package clients

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
)

// haproxyConfiguration has HAProxy's default check interval of 2 s: a member leaves the
// rotation after three failed checks, and returns after two successful ones.
const haproxyConfiguration = `global
	maxconn 2000
	nbthread 2
	quiet
listen cluster
	timeout connect 1s
	timeout client 1h
	timeout server 1h
	retries 3
	option redispatch 1
	option httpchk GET /readyz
`

const (
	tcpConfiguration = `	mode tcp
	bind fd@3
	balance leastconn
	default-server check
`
	http2Configuration = `	mode http
	bind fd@3 proto h2
	balance roundrobin
	http-check connect proto h1 # etcd takes any cleartext HTTP/2 request for gRPC.
	default-server check proto h2
`
	tlsConfiguration = `	mode http
	bind fd@3 proto h2
	balance roundrobin
	default-server check check-alpn http/1.1 ssl alpn h2,http/1.1 crt %q ca-file %q
`
)

// haproxyScript ends HAProxy at the end of the script's input, and so also if this process is killed.
const haproxyScript = `printf %s "$2" | "$1" -db -f /dev/stdin & exec 3>&-; read -r _; kill $!; wait`

// HAProxy is a process that balances over the members, with /readyz as its health check.
type HAProxy struct {
	// Address is HOST:PORT on loopback.
	Address string
	// Close ends the process.
	Close func()
}

// StartHAProxy balances the calls with useHTTP2, and otherwise the connections. addresses
// holds HOST:PORT of each member. The error wraps errors.ErrUnsupported if HAProxy is not installed.
func StartHAProxy(addresses []string, useHTTP2 bool) (*HAProxy, error) {
	if useHTTP2 {
		return startHAProxy(addresses, http2Configuration)
	}
	return startHAProxy(addresses, tcpConfiguration)
}

// StartTLSHAProxy balances the cleartext calls of clients over TLS connections that offer both HTTP/2
// and HTTP/1.1. identityFile has its certificate and key, and authorityFile verifies the members.
func StartTLSHAProxy(addresses []string, identityFile, authorityFile string) (*HAProxy, error) {
	return startHAProxy(addresses, fmt.Sprintf(tlsConfiguration, identityFile, authorityFile))
}

func startHAProxy(addresses []string, modeConfiguration string) (*HAProxy, error) {
	program, err := exec.LookPath("haproxy")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/haproxy"); err != nil {
			return nil, fmt.Errorf("haproxy is not on PATH: %w", errors.ErrUnsupported)
		}
	}
	lines := []string{haproxyConfiguration, modeConfiguration}
	for i, address := range addresses {
		lines = append(lines, fmt.Sprintf("\tserver member%d %s\n", i, address))
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	command := exec.Command("sh", "-c", haproxyScript, "sh", program, strings.Join(lines, ""))
	command.ExtraFiles, command.Stderr = []*os.File{socket}, os.Stderr
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	return &HAProxy{listener.Addr().String(), func() {
		input.Close()
		_ = command.Wait() // The exit status is that of a terminated process.
	}}, nil
}
