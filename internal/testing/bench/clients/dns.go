package clients

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"
	"google.golang.org/grpc"
)

// newDNSLibrary returns clientv3 with one name for all addresses. Go's own dialer chooses
// among them, as it does for gRPC by default; only the DNS server is inside this process.
func newDNSLibrary(addresses []string) (library, error) {
	var members []netip.AddrPort
	for _, address := range addresses {
		member, err := netip.ParseAddrPort(address)
		members = append(members, member)
		if err != nil || !member.Addr().Is4() || member.Port() != members[0].Port() {
			return nil, fmt.Errorf("addresses=%v, expected IPv4 addresses with one port, as in network namespaces: %w", addresses, errors.ErrUnsupported)
		}
	}
	dialer := net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		go func() {
			defer serverEnd.Close()
			_ = respondToQuery(serverEnd, members) // The resolver reports a missing answer.
		}()
		return clientEnd, nil
	}}}
	return newClientv3Library(fmt.Sprintf("cluster.test.:%d", members[0].Port()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}))
}

// respondToQuery serves one query in the framing of DNS over TCP.
func respondToQuery(connection net.Conn, members []netip.AddrPort) error {
	var length uint16
	if err := binary.Read(connection, binary.BigEndian, &length); err != nil {
		return err
	}
	var message dnsmessage.Message
	query, err := io.ReadAll(io.LimitReader(connection, int64(length)))
	if err := errors.Join(err, message.Unpack(query)); err != nil {
		return err
	}
	message.Response, message.Authoritative = true, true
	for _, question := range message.Questions {
		for _, member := range members {
			if question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: member.Addr().As4()}})
			}
		}
	}
	response, err := message.Pack()
	if err == nil {
		_, err = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	}
	return err
}
