package abuse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	keyPrefix = "/abuse/"
	// smallPrefix has smallKeyCount keys, and listPrefix listKeyCount.
	smallPrefix, listPrefix         = keyPrefix + "small/", keyPrefix + "list/"
	smallKeyCount, listKeyCount     = 1_000_000, 25_000
	smallValueBytes, listValueBytes = 16, 4000
	largeName, largeValueBytes      = "large", 1_400_000
	keysPerTxn                      = 125
)

// Preload writes the keys that the cases read.
func (s Suite) Preload(ctx context.Context) error {
	client, err := load.NewClient(s.Cluster.Endpoints(), nil)
	if err != nil {
		return err
	}
	defer client.Close()
	kv := clientv3.RetryKVClient(client)
	_, err = load.Retry(ctx, func(ctx context.Context) (*pb.PutResponse, error) { return kv.Put(ctx, newLargePut(largeName)) })
	return errors.Join(err,
		putKeys(ctx, kv, smallPrefix, load.ScaleCount(smallKeyCount, s.Scale), smallValueBytes),
		putKeys(ctx, kv, listPrefix, load.ScaleCount(listKeyCount, s.Scale), listValueBytes))
}

func putKeys(ctx context.Context, kv pb.KVClient, prefix string, keyCount, valueBytes int) error {
	const workerCount = 8
	return load.RunParallel(ctx, (keyCount+keysPerTxn-1)/keysPerTxn, workerCount, func(ctx context.Context, txnIndex int) error {
		request := &pb.TxnRequest{}
		for i := txnIndex * keysPerTxn; i < min(keyCount, (txnIndex+1)*keysPerTxn); i++ {
			request.Success = append(request.Success, newPutOperation(fmt.Sprintf("%s%07d", prefix, i), generateValue(valueBytes)))
		}
		_, err := load.Retry(ctx, func(ctx context.Context) (*pb.TxnResponse, error) { return kv.Txn(ctx, request) })
		return err
	})
}

// generateValue returns a value that compresses to a quarter.
func generateValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	rand.Read(value[:byteCount/4])
	return value
}

func newLargePut(name string) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(keyPrefix + name), Value: generateValue(largeValueBytes)}
}

func newPutOperation(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func newRange(prefix string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}
}
