package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// A preload Txn stays below etcd's default limits of 128 operations and 1.5 MiB.
	maxPreloadBatchKeys  = 64
	maxPreloadBatchBytes = 1400 << 10
	scanBatchKeys        = 250

	bulkWorkerCount         = 48
	smallRequestWorkerCount = 512
)

// prepareKeys writes the data set, or adopts the one that an earlier run left.
// A manifest key, written last, records the parameters of a complete data set.
func (g *Generator) prepareKeys(ctx context.Context) error {
	values, err := json.Marshal(g.config.Values)
	if err != nil {
		return err
	}
	manifestKey, manifest := g.config.Prefix+"manifest", fmt.Sprintf("keys=%d values=%s", g.config.KeyCount, values)
	client := g.getClient(0)
	existing, err := Retry(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).Then(
			clientv3.OpGet(manifestKey),
			clientv3.OpGet(g.model.keyPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Commit()
	})
	if err != nil {
		return err
	}
	var existingManifest string
	for _, keyValue := range existing.Responses[0].GetResponseRange().GetKvs() {
		existingManifest = string(keyValue.Value)
	}
	if existingManifest == manifest {
		return g.forEachBatch(ctx, "adopt existing keys", scanBatchKeys, g.adoptBatch)
	}
	if keyCount := existing.Responses[1].GetResponseRange().GetCount(); keyCount > 0 {
		return fmt.Errorf("prefix %q holds %d keys with manifest %q, expected %q: delete the prefix or choose another",
			g.config.Prefix, keyCount, existingManifest, manifest)
	}
	batchKeys := min(maxPreloadBatchKeys, maxPreloadBatchBytes/g.model.values.MaxValueBytes())
	if err := g.forEachBatch(ctx, "preload", batchKeys, g.preloadBatch); err != nil {
		return err
	}
	_, err = Retry(ctx, func(ctx context.Context) (*clientv3.PutResponse, error) {
		return client.Put(ctx, manifestKey, manifest)
	})
	return err
}

type batchFunction func(ctx context.Context, client clientv3.KV, firstIndex, endIndex int) error

// forEachBatch calls process for each range of batchKeys keys, with retries.
func (g *Generator) forEachBatch(ctx context.Context, description string, batchKeys int, process batchFunction) error {
	batchCount := (g.config.KeyCount + batchKeys - 1) / batchKeys
	return g.runWithProgress(ctx, description, batchCount, bulkWorkerCount, func(ctx context.Context, batch int) error {
		_, err := Retry(ctx, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, process(ctx, g.getClient(batch), batch*batchKeys, min((batch+1)*batchKeys, g.config.KeyCount))
		})
		return err
	})
}

// preloadBatch is idempotent: a repetition only reads the revision of the batch.
func (g *Generator) preloadBatch(ctx context.Context, client clientv3.KV, firstIndex, endIndex int) error {
	const firstSequence = 1
	now, firstKey := time.Now(), g.model.formatKey(firstIndex)
	buffer := g.takeBuffer()
	defer g.valueBuffers.Put(buffer)
	puts := make([]clientv3.Op, 0, endIndex-firstIndex)
	for index := firstIndex; index < endIndex; index++ {
		puts = append(puts, g.buildPut(buffer, g.model.formatKey(index), index, firstSequence, now))
	}
	response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(firstKey), "=", 0)).
		Then(puts...).Else(clientv3.OpGet(firstKey)).Commit()
	if err != nil {
		return err
	}
	revision := response.Header.GetRevision()
	for _, keyValue := range response.Responses[0].GetResponseRange().GetKvs() {
		revision = keyValue.ModRevision
	}
	for index := firstIndex; index < endIndex; index++ {
		g.model.updateState(index, func(state *keyState) {
			state.keyVersion = keyVersion{revision: revision, sequence: firstSequence, version: 1}
		})
	}
	raiseTo(&g.model.observedRevision, revision)
	return nil
}

func (g *Generator) adoptBatch(ctx context.Context, client clientv3.KV, firstIndex, endIndex int) error {
	response, err := client.Get(ctx, g.model.formatKey(firstIndex), clientv3.WithRange(g.model.formatKey(endIndex)))
	if err != nil {
		return err
	}
	for _, keyValue := range response.Kvs {
		var version keyVersion
		index, err := g.model.parseKey(keyValue.Key, firstIndex, endIndex)
		if err == nil {
			version, _, err = g.model.decodeVersion(index, keyValue)
			g.model.updateState(index, func(state *keyState) { state.keyVersion = version })
		}
		if err != nil {
			g.wrongResponses.add(fmt.Errorf("existing key %q: %w", keyValue.Key, err))
		}
	}
	raiseTo(&g.model.observedRevision, response.Header.GetRevision())
	return nil
}

// VerifyKeys reads every key back and compares it with the last acknowledged
// write. It returns an error if any response of the whole run was wrong.
func (g *Generator) VerifyKeys(ctx context.Context) error {
	err := g.forEachBatch(ctx, "read back", scanBatchKeys, func(ctx context.Context, client clientv3.KV, firstIndex, endIndex int) error {
		return g.sendList(ctx, client, firstIndex, endIndex, scanBatchKeys)
	})
	return errors.Join(err, g.GetWrongResponses())
}

// GetWrongResponses returns an error that describes the failed checks, if any.
func (g *Generator) GetWrongResponses() error { return g.wrongResponses.getError() }
