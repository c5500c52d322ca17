package failover_test

import (
	"context"
	"fmt"
	"log"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"steadykv.example/steadykv/failover"
)

// An agent registers its machine under a lease, and watches its assignments.
func ExampleNew() {
	client, err := failover.New(clientv3.Config{Endpoints: []string{"10.0.0.1:2379", "10.0.0.2:2379", "10.0.0.3:2379"}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	session, err := concurrency.NewSession(client, concurrency.WithTTL(30))
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if _, err := client.Put(ctx, "machines/m1", "ready", clientv3.WithLease(session.Lease())); err != nil {
		log.Fatal(err)
	}
	for response := range client.Watch(context.Background(), "assignments/m1/", clientv3.WithPrefix()) {
		for _, event := range response.Events {
			fmt.Printf("%s %s\n", event.Type, event.Kv.Key)
		}
	}
}
