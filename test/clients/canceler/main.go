// Command canceler cancels many watches of one clientv3 stream at once, while it writes
// their keys and requests progress. Its only argument is the endpoint.
package main

import (
	"context"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// clientv3 removes canceled watches one at a time, so a large watchCount lets a confirmation precede a removal.
	watchCount       = 10_000
	roundCount       = 5
	progressInterval = time.Millisecond
)

func main() {
	client, err := clientv3.New(clientv3.Config{Endpoints: os.Args[1:]})
	if err != nil {
		log.Fatalf("connect: %v", err)
	}
	ctx := context.Background()
	go func() {
		for {
			if _, err := client.Put(ctx, strconv.Itoa(rand.IntN(watchCount)), "value"); err != nil {
				log.Fatalf("put: %v", err)
			}
		}
	}()
	for range roundCount {
		watchCtx, cancel := context.WithCancel(ctx)
		watches := make([]clientv3.WatchChan, watchCount)
		for index := range watches {
			watches[index] = client.Watch(watchCtx, strconv.Itoa(index))
		}
		progressCtx, stopProgress := context.WithCancel(ctx)
		go func() {
			for progressCtx.Err() == nil {
				_ = client.RequestProgress(progressCtx) // It is repeated.
				time.Sleep(progressInterval)
			}
		}()
		cancel()
		for _, responses := range watches {
			for isOpen := true; isOpen; {
				_, isOpen = <-responses
			}
		}
		stopProgress()
	}
}
