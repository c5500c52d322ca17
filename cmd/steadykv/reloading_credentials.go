package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"

	"google.golang.org/grpc/credentials"

	"steadykv.example/steadykv/internal/base/config"
)

// watchTLSFiles returns a function that yields the last valid version of --cacert, and that of --cert and --key.
func (f *clientFlags) watchTLSFiles() (func() *tls.Config, error) {
	getAuthorities, err := config.WatchFiles("--cacert", []string{f.caFile}, slog.Default(), func() (*x509.CertPool, error) {
		if f.caFile == "" {
			return nil, nil
		}
		return config.ReadAuthorities(f.caFile)
	})
	if err != nil {
		return nil, fmt.Errorf("--cacert: %w", err)
	}
	getCertificates, err := config.WatchFiles("--cert and --key", []string{f.certFile, f.keyFile}, slog.Default(), func() ([]tls.Certificate, error) {
		if f.certFile == "" && f.keyFile == "" {
			return nil, nil
		}
		certificate, err := config.ReadKeyPair(f.certFile, f.keyFile)
		return []tls.Certificate{certificate}, err
	})
	if err != nil {
		return nil, fmt.Errorf("--cert %q, --key %q: %w", f.certFile, f.keyFile, err)
	}
	return func() *tls.Config {
		return &tls.Config{InsecureSkipVerify: f.skipsTLSVerification, RootCAs: getAuthorities(), Certificates: getCertificates()}
	}, nil
}

// reloadingCredentials calls getTLS for each connection, so that a running command outlasts a rotation of its TLS files.
type reloadingCredentials struct {
	// TransportCredentials has the files of the start.
	credentials.TransportCredentials
	getTLS func() *tls.Config
}

func (c reloadingCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(c.getTLS()).ClientHandshake(ctx, authority, connection)
}

func (c reloadingCredentials) Clone() credentials.TransportCredentials { return c }
