package testbed

import (
	"context"
	"path/filepath"
)

// StartProxies starts count processes of "server proxy" on the clients' side of the network, and returns their endpoints.
func (t *Testbed) StartProxies(ctx context.Context, server Server, count int) (endpoints []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for range count {
		proxy, err := t.Cluster.NewProxy(t.Cluster.Endpoints(), server.Arguments...)
		if err != nil {
			return nil, err
		}
		proxy.Binary, proxy.Environment = server.Binary, server.Environment
		proxy.CommandPrefix = BuildAffinityPrefix(t.config.ProxyCPUs, proxy.Index)
		if t.config.LogDirectory != "" {
			proxy.LogPath = filepath.Join(t.config.LogDirectory, t.config.Server.Label+"-"+proxy.Name+".log")
		}
		if err := proxy.Start(); err != nil {
			return nil, err
		}
		if err := proxy.WaitReady(ctx); err != nil {
			return nil, err
		}
		endpoints = append(endpoints, proxy.ClientURL)
	}
	return endpoints, nil
}
