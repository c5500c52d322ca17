// Watcher is the subset of `etcdctl watch --interactive` that the tests need. It is
// built with several releases of clientv3, which takes far less time than etcdctl.
//
// Each input line is "watch --rev=REVISION KEY". Each event is printed as three
// lines: type, key and value. Progress is printed like an event of the key "progress", with its revision as the value.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated client URLs")
	requestsProgress := flag.Bool("request-progress", false, "request progress after each event")
	flag.Parse()
	client, err := clientv3.New(clientv3.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	for {
		var key string
		var revision int64
		if _, err := fmt.Scanf("watch --rev=%d %s\n", &revision, &key); err != nil {
			log.Fatalf("read a command: %v", err)
		}
		go printEvents(key, client.Watch(context.Background(), key, clientv3.WithRev(revision)), func() {
			if !*requestsProgress {
				return
			}
			if err := client.RequestProgress(context.Background()); err != nil {
				log.Fatalf("request progress: %v", err)
			}
		})
	}
}

func printEvents(key string, responses clientv3.WatchChan, onEvent func()) {
	var response clientv3.WatchResponse
	for response = range responses {
		for _, event := range response.Events {
			fmt.Printf("%s\n%s\n%s\n", event.Type, event.Kv.Key, event.Kv.Value)
			onEvent()
		}
		if response.IsProgressNotify() {
			fmt.Printf("PROGRESS\nprogress\n%d\n", response.Header.Revision)
		}
	}
	log.Fatalf("the watch of key %q ended with error %v", key, response.Err())
}
