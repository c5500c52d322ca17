package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	lookupTimeout = 30 * time.Second
	// maxRefreshWait is how long a dial waits for a lookup if it has the result of an earlier one.
	maxRefreshWait = 20 * time.Millisecond
	// maxCachedHosts bounds the cache, which is emptied when it is full.
	maxCachedHosts = 1024
)

// hostResolver keeps slow or failing name servers from delaying connections. Every
// dial starts a lookup, which outlives it, so that a later dial has the result.
type hostResolver struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group

	mutex     sync.Mutex
	addresses map[string][]string
}

func newHostResolver() *hostResolver {
	return &hostResolver{lookupHost: net.DefaultResolver.LookupHost, addresses: map[string][]string{}}
}

func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	r.mutex.Lock()
	cached := r.addresses[host]
	r.mutex.Unlock()
	var refreshTimeout <-chan time.Time
	if cached != nil {
		refreshTimeout = time.After(maxRefreshWait)
	}
	select {
	case result := <-r.lookups.DoChan(host, func() (any, error) { return r.refreshHost(context.WithoutCancel(ctx), host) }):
		addresses, _ := result.Val.([]string)
		return addresses, result.Err
	case <-refreshTimeout:
		return cached, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: ctx.Err().Error(), UnwrapErr: ctx.Err()}
	}
}

// refreshHost returns the previous addresses if no name server answers.
func (r *hostResolver) refreshHost(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := r.lookupHost(ctx, host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		if len(r.addresses) >= maxCachedHosts {
			clear(r.addresses)
		}
		r.addresses[host] = addresses
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound || r.addresses[host] == nil {
		delete(r.addresses, host)
		return nil, err
	}
	return r.addresses[host], nil
}
