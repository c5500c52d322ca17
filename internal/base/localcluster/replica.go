package localcluster

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// NewReplica appends a stopped `steadykv replica` to Replicas. Its first start joins the cluster.
func (c *Cluster) NewReplica() (*Member, error) {
	replica, err := c.createMember(fmt.Sprintf("replica%d", len(c.Replicas)), len(c.Replicas))
	if err != nil {
		return nil, err
	}
	replica.JoinEndpoints = c.Endpoints()
	c.Replicas = append(c.Replicas, replica)
	return replica, nil
}

// StartReplicas starts count new replicas at once, and waits until they are ready. configure, unless nil, may change each before its start.
func (c *Cluster) StartReplicas(ctx context.Context, count int, configure func(*Member)) error {
	group, ctx := errgroup.WithContext(ctx)
	for range count {
		replica, err := c.NewReplica()
		if err != nil {
			return err
		}
		if configure != nil {
			configure(replica)
		}
		if err := replica.Start(); err != nil {
			return err
		}
		group.Go(func() error { return replica.WaitReady(ctx) })
	}
	return group.Wait()
}
