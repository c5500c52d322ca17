package clients

import (
	"context"
	"io"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/bench/load"
)

type clientv3Library struct{ client *clientv3.Client }

func newClientv3Library(address string, options ...grpc.DialOption) (library, error) {
	client, err := load.NewClient([]string{"http://" + address}, nil, options...)
	return clientv3Library{client}, err
}

func (l clientv3Library) putKey(ctx context.Context, key, value string, leaseID int64) error {
	_, err := l.client.Put(ctx, key, value, clientv3.WithLease(clientv3.LeaseID(leaseID)))
	return err
}

func (l clientv3Library) getKey(ctx context.Context, key string) error {
	_, err := l.client.Get(ctx, key)
	return err
}

func (l clientv3Library) grantLease(ctx context.Context, ttlSeconds int64) (int64, error) {
	response, err := l.client.Grant(ctx, ttlSeconds)
	if err != nil {
		return 0, err
	}
	return int64(response.ID), nil
}

func (l clientv3Library) renewLease(ctx context.Context, id int64, _ time.Duration) error {
	responses, err := l.client.KeepAlive(ctx, clientv3.LeaseID(id))
	for err == nil {
		if _, isOpen := <-responses; !isOpen {
			err = io.EOF
		}
	}
	return err
}

func (l clientv3Library) watchKey(ctx context.Context, key string, watch *watchRecorder) (err error) {
	for response := range l.client.Watch(ctx, key) {
		err = response.Err()
		for _, event := range response.Events {
			watch.recordEvent(event.Kv.Version)
		}
	}
	return err
}

func (l clientv3Library) close() { l.client.Close() }
