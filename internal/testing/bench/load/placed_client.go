package load

import (
	"crypto/tls"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/bench/leantransport"
)

// placedClient is a client whose streams RestoreStreams can move.
type placedClient struct {
	client    *clientv3.Client
	placement clientPlacement
	// transport is nil if grpc-go carries the calls.
	transport *leantransport.Transport
}

// newPlacedClient connects at once, so that later streams spread over all endpoints
// instead of taking the first connection that is ready.
func newPlacedClient(endpoints []string, tlsConfig *tls.Config, usesLeanTransport bool) (_ *placedClient, err error) {
	c := new(placedClient)
	options := []grpc.DialOption{grpc.WithChainStreamInterceptor(c.placement.newObserver())}
	if usesLeanTransport {
		c.transport, err = leantransport.New(endpoints, tlsConfig)
		if err != nil {
			return nil, err
		}
		options = append(options, c.transport.GetDialOptions()...)
	}
	c.client, err = NewClient(endpoints, tlsConfig, options...)
	if err != nil {
		c.close()
		return nil, err
	}
	if !usesLeanTransport {
		c.client.ActiveConnection().Connect()
	}
	return c, nil
}

func (c *placedClient) resetBackoff() {
	if c.transport != nil {
		c.transport.ResetConnectBackoff()
	} else {
		c.client.ActiveConnection().ResetConnectBackoff()
	}
}

func (c *placedClient) close() {
	if c.client != nil {
		c.client.Close()
	}
	if c.transport != nil {
		c.transport.Close()
	}
}
