package embedded

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"reflect"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"steadykv.example/steadykv/internal/client/upstream"
)

// probeName is the scheme and the default authority of the grpc.ClientConn of readDialOptions.
const probeName = "steadykv-probe"

var errCallCredentials = errors.New("steadykv: DialOptions has grpc.WithPerRPCCredentials, which this client cannot apply; " +
	"use Config.Token, or grpc.WithDefaultCallOptions(grpc.PerRPCCredentials(...))")

// convertConfig follows clientv3, in which the first endpoint and the transport credentials decide on TLS for all endpoints.
func convertConfig(config *clientv3.Config) (settings upstream.Config, usesTLS bool, err error) {
	options, err := readDialOptions(config.DialOptions)
	if err != nil {
		return settings, false, err
	}
	scheme, _ := splitEndpoint(config.Endpoints[0])
	usesTLS = scheme == "https" || scheme == "unixs" || scheme != "http" && config.TLS != nil
	settings = upstream.Config{TLS: config.TLS, IsLocal: upstream.NewLocalityCheck(), WaitsForMember: true, PresumesRestore: true}
	if options.Authority != "" {
		settings.TLS = cmp.Or(config.TLS.Clone(), &tls.Config{})
		settings.TLS.ServerName = options.Authority
		if host, _, err := net.SplitHostPort(options.Authority); err == nil {
			settings.TLS.ServerName = host
		}
	}
	if custom := options.DialCreds; custom != nil {
		usesTLS = custom.Info().SecurityProtocol != insecure.NewCredentials().Info().SecurityProtocol
		if usesTLS {
			settings.Handshake = func(ctx context.Context, authority string, conn net.Conn) (net.Conn, error) {
				secured, _, err := custom.ClientHandshake(ctx, cmp.Or(options.Authority, authority), conn)
				return secured, err
			}
		}
	}
	if dial := options.Dialer; dial != nil {
		settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, formatDialerAddress(network, address))
		}
	}
	settings.Endpoints = convertEndpoints(config.Endpoints, usesTLS)
	return settings, usesTLS, nil
}

// formatDialerAddress returns what gRPC passes to the function of grpc.WithContextDialer.
func formatDialerAddress(network, address string) string {
	switch {
	case network != "unix":
		return address
	case filepath.IsAbs(address):
		return "unix://" + address
	}
	return "unix:" + address
}

// splitEndpoint returns the scheme "" for host:port.
func splitEndpoint(endpoint string) (scheme, address string) {
	if scheme, address, hasScheme := strings.Cut(endpoint, "://"); hasScheme {
		return scheme, address
	}
	if scheme, address, _ := strings.Cut(endpoint, ":"); scheme == "unix" || scheme == "unixs" {
		return scheme, address
	}
	return "", endpoint
}

// convertEndpoints returns clientv3's endpoints as URLs. It keeps an unknown scheme, which the Cluster rejects.
func convertEndpoints(endpoints []string, usesTLS bool) (urls []string) {
	suffix := ""
	if usesTLS {
		suffix = "s"
	}
	for _, endpoint := range endpoints {
		switch scheme, address := splitEndpoint(endpoint); scheme {
		case "unix", "unixs":
			endpoint = "unix" + suffix + "://" + address
		case "", "http", "https":
			if strings.HasPrefix(address, ":") {
				address = "localhost" + address
			}
			endpoint = "http" + suffix + "://" + address
		}
		urls = append(urls, endpoint)
	}
	return urls
}

// defaultCredentials marks a probe whose options have no transport credentials.
type defaultCredentials struct {
	credentials.TransportCredentials
}

// readDialOptions returns the dialer, transport credentials and authority that options set. A grpc.DialOption is
// opaque, but gRPC shows these to a resolver. The probe's resolver returns no address, so nothing is dialed.
func readDialOptions(options []grpc.DialOption) (result resolver.BuildOptions, err error) {
	if len(options) == 0 {
		return result, nil
	}
	builder := manual.NewBuilderWithScheme(probeName)
	builder.BuildCallback = func(_ resolver.Target, _ resolver.ClientConn, shown resolver.BuildOptions) { result = shown }
	probeOptions := []grpc.DialOption{grpc.WithTransportCredentials(defaultCredentials{insecure.NewCredentials()}), grpc.WithResolvers(builder), grpc.WithNoProxy()}
	probe, err := grpc.NewClient(probeName+":///"+probeName, append(probeOptions, options...)...)
	if err != nil {
		return result, err
	}
	defer probe.Close()
	if hasCallCredentials(probe) {
		return result, errCallCredentials
	}
	probe.Connect()
	if _, isDefault := result.DialCreds.(defaultCredentials); isDefault {
		result.DialCreds = nil
	}
	if result.Authority == probeName {
		result.Authority = ""
	}
	return result, nil
}

// hasCallCredentials reports whether conn has grpc.WithPerRPCCredentials, which no API of gRPC shows.
// Calls would otherwise silently act as another user, or as none.
func hasCallCredentials(conn *grpc.ClientConn) bool {
	value := reflect.ValueOf(conn).Elem()
	for _, name := range []string{"dopts", "copts", "PerRPCCredentials"} {
		if value.Kind() != reflect.Struct {
			return false
		}
		value = value.FieldByName(name)
	}
	return value.Kind() == reflect.Slice && value.Len() > 0
}
