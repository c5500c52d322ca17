package main

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// keepAliveInterval is the silence after which a connection is probed, and the timeout of the probe.
const keepAliveInterval = 10 * time.Second

// newEtcdClient returns a gRPC client of the endpoints, of which one has accepted a connection. The caller closes it.
func (f *clientFlags) newEtcdClient(ctx context.Context, options ...grpc.DialOption) (*clientv3.Client, error) {
	clientTLS, err := f.loadTLS()
	if err != nil {
		return nil, err
	}
	config := clientv3.Config{
		Context: ctx, DialTimeout: f.timeout, DialKeepAliveTime: keepAliveInterval, DialKeepAliveTimeout: keepAliveInterval, Logger: zap.NewNop(),
		MaxCallSendMsgSize: math.MaxInt32, // The members have the limit.
		DialOptions:        options,
	}
	config.Username, config.Password = f.getCredentials()
	for _, endpoint := range f.endpoints {
		endpoint = f.completeURL(endpoint)
		if strings.HasPrefix(endpoint, "https:") || strings.HasPrefix(endpoint, "unixs:") {
			config.TLS = clientTLS
		}
		config.Endpoints = append(config.Endpoints, endpoint)
	}
	// clientv3 uses the scheme of the first endpoint for all.
	if first := config.Endpoints[0]; strings.HasPrefix(first, "https:") || strings.HasPrefix(first, "unixs:") {
		config.DialOptions = append(options, grpc.WithTransportCredentials(reloadingCredentials{credentials.NewTLS(clientTLS), f.getTLS}))
	}
	client, err := clientv3.New(config)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", strings.Join(config.Endpoints, ","), err)
	}
	return client, nil
}
