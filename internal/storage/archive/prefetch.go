package archive

import (
	"bytes"
	"context"
	"io"
	"iter"
	"sync"
)

// A restore downloads up to prefetchCount objects ahead, if each has at most maxPrefetchBytes. That hides the latency of a Store.
const prefetchCount, maxPrefetchBytes = 32, 4 << 20

// prefetchedObject is a Store that opens one object from memory.
type prefetchedObject struct {
	Store
	content []byte
}

func (p prefetchedObject) Open(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(p.content)), nil
}

// prefetchObjects yields each index of objects, with the Store from which to read that element.
func prefetchObjects(ctx context.Context, store Store, objects []object) iter.Seq2[int, Store] {
	return func(yield func(int, Store) bool) {
		var downloads sync.WaitGroup
		defer downloads.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan Store
		for index := range objects {
			for _, next := range objects[index+len(pending) : min(index+prefetchCount, len(objects))] {
				result := make(chan Store, 1)
				pending = append(pending, result)
				downloads.Go(func() { result <- prefetchObject(ctx, store, next) })
			}
			if !yield(index, <-pending[0]) {
				return
			}
			pending = pending[1:]
		}
	}
}

// prefetchObject returns store itself if o is large or cannot be read, so that the reader of o gets the error.
func prefetchObject(ctx context.Context, store Store, o object) Store {
	if o.byteCount > maxPrefetchBytes {
		return store
	}
	source, err := store.Open(ctx, o.getName())
	if err != nil {
		return store
	}
	defer source.Close()
	content, err := io.ReadAll(io.LimitReader(source, o.byteCount+1))
	if err != nil || int64(len(content)) != o.byteCount {
		return store
	}
	return prefetchedObject{Store: store, content: content}
}
