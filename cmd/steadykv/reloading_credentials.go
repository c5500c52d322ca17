package main

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"
)

// reloadingCredentials reads the TLS files of flags for each connection, so that a running command outlasts their rotation.
type reloadingCredentials struct {
	// TransportCredentials has the files of the start.
	credentials.TransportCredentials
	flags *clientFlags
}

func (c reloadingCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	clientTLS, err := c.flags.loadTLS()
	if err != nil {
		return nil, nil, err
	}
	return credentials.NewTLS(clientTLS).ClientHandshake(ctx, authority, connection)
}

func (c reloadingCredentials) Clone() credentials.TransportCredentials { return c }
