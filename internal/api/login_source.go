package api

import (
	"context"
	"net/netip"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// loginSourceKey has the client's address and port in a login that a member forwards.
const loginSourceKey = "steadykv-login-source"

// getClientAddress returns the address and port of the client that has made the unary call of ctx.
func getClientAddress(ctx context.Context) string {
	if conn := getConnection(ctx); conn != nil {
		return conn.RemoteAddr().String()
	}
	if request := getCallMemory(ctx).gatewayRequest; request != nil {
		return request.ClientAddress
	}
	return grpcserver.GetMetadata(ctx).Get(loginSourceKey)
}

// parseSource returns an invalid address unless clientAddress is that of a TCP connection.
func parseSource(clientAddress string) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(clientAddress)
	return parsed
}
