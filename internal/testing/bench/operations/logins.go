package operations

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	loginLeaseTTL = 10 * time.Second
	// renewalInterval is clientv3's.
	renewalInterval = loginLeaseTTL / 3
	// restartInterval separates the restarts of a rolling restart.
	restartInterval = 2 * time.Second
	// loginWorkerCount paces the creation of users and their first logins, which are not measured.
	loginWorkerCount  = 24
	bystanderInterval = 2 * time.Millisecond
)

var errNeedsLocalCluster = errors.New("the operation restarts members, so it needs a local cluster on the loopback network")

// loginWave is a cluster with auth, in which each user has a password, a client and a lease.
// The cluster is separate, because the suite's background load has no credentials.
type loginWave struct {
	*testbed.Testbed
	// ctx ends with the probe, and closes the clients.
	ctx            context.Context
	isMeasuring    atomic.Bool
	lostLeaseCount atomic.Int64

	mutex sync.Mutex
	// longestDelay is the longest time by which a renewal was overdue.
	longestDelay time.Duration
}

func restartInTurn(ctx context.Context, cluster *testbed.Testbed) error {
	for i := range cluster.Cluster.Members {
		if err := errors.Join(cluster.Terminate(i), cluster.StartKilled(), cluster.WaitReady(ctx), wait.Sleep(ctx, restartInterval)); err != nil {
			return err
		}
	}
	return nil
}

func restartAll(ctx context.Context, cluster *testbed.Testbed) error {
	for i := range cluster.Cluster.Members {
		cluster.Kill(i)
	}
	return errors.Join(cluster.StartKilled(), cluster.WaitReady(ctx))
}

func prepareLoginWave(restart func(context.Context, *testbed.Testbed) error) prepareFunction {
	return func(ctx context.Context, t *probe) (timedFunction, error) {
		config := t.target.Testbed
		if len(t.target.Load.Endpoints) > 0 || config.UseNamespaces {
			return nil, errNeedsLocalCluster
		}
		cluster, err := testbed.Start(ctx, testbed.Config{Server: config.Server, MemberCount: config.MemberCount, DataRoot: config.DataRoot})
		if err != nil {
			return nil, err
		}
		// The preparation runs bcrypt three times for each user, which can exceed operationTimeout.
		waveContext, cancel := context.WithTimeout(t.suiteContext, operationTimeout+time.Duration(t.size)*time.Second/4)
		t.addFinalizer(func(context.Context) error {
			cancel()
			return cluster.Close()
		})
		w := &loginWave{Testbed: cluster, ctx: waveContext}
		if err := w.enableAuth(t.size); err != nil {
			return nil, err
		}
		bystander, err := w.connectUser(testbed.RootUser)
		if err != nil {
			return nil, err
		}
		return func(context.Context) (time.Duration, error) {
			w.isMeasuring.Store(true)
			stopBystander := w.startBystander(bystander)
			err := errors.Join(restart(w.ctx, cluster), wait.Sleep(w.ctx, loginLeaseTTL+time.Second))
			t.background = stopBystander()
			t.background.LostLeases = w.lostLeaseCount.Load()
			w.mutex.Lock()
			defer w.mutex.Unlock()
			return w.longestDelay, err
		}, load.RunParallel(w.ctx, t.size, loginWorkerCount, w.startAgent)
	}
}

func formatUserName(index int) string { return fmt.Sprint("agent-", index) }

func formatPassword(userName string) string { return "password of " + userName }

// connectUser logs in, unless name is empty.
func (w *loginWave) connectUser(name string) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{
		Context: w.ctx, Endpoints: w.Cluster.Endpoints(), Username: name, Password: formatPassword(name),
		DialTimeout: loginLeaseTTL, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithNoProxy()},
	})
	if err == nil {
		context.AfterFunc(w.ctx, func() { client.Close() })
	}
	return client, err
}

func (w *loginWave) enableAuth(userCount int) error {
	client, err := w.connectUser("")
	if err != nil {
		return err
	}
	if err := load.RunParallel(w.ctx, userCount, loginWorkerCount, func(ctx context.Context, i int) error {
		_, err := client.UserAdd(ctx, formatUserName(i), formatPassword(formatUserName(i)))
		return err
	}); err != nil {
		return err
	}
	_, addErr := client.UserAdd(w.ctx, testbed.RootUser, formatPassword(testbed.RootUser))
	_, grantErr := client.UserGrantRole(w.ctx, testbed.RootUser, "root")
	_, err = client.AuthEnable(w.ctx)
	return errors.Join(addErr, grantErr, err)
}

// startAgent returns after the first renewal of the agent's lease.
func (w *loginWave) startAgent(ctx context.Context, index int) error {
	client, err := w.connectUser(formatUserName(index))
	if err != nil {
		return err
	}
	granted, err := client.Grant(ctx, int64(loginLeaseTTL/time.Second))
	if err != nil {
		return err
	}
	renewals, err := client.KeepAlive(w.ctx, granted.ID)
	if err != nil || <-renewals == nil {
		return errors.Join(fmt.Errorf("the first renewal of lease %x failed", granted.ID), err)
	}
	go func() {
		for isAlive := true; isAlive; {
			dueTime := time.Now().Add(renewalInterval)
			_, isAlive = <-renewals
			if w.isMeasuring.Load() {
				w.mutex.Lock()
				w.longestDelay = max(w.longestDelay, time.Since(dueTime))
				w.mutex.Unlock()
			}
		}
		w.lostLeaseCount.Add(1)
	}()
	return nil
}

// startBystander writes in an open loop until stop is called.
func (w *loginWave) startBystander(client *clientv3.Client) (stop func() *load.Result) {
	var series latency.Series
	var writes sync.WaitGroup
	ctx, cancel := context.WithCancel(w.ctx)
	startTime := time.Now()
	writes.Go(func() {
		for offset := time.Duration(0); wait.Sleep(ctx, offset-time.Since(startTime)) == nil; offset += bystanderInterval {
			writes.Go(func() {
				writeContext, cancel := context.WithTimeout(w.ctx, loginLeaseTTL)
				defer cancel()
				_, err := client.Put(writeContext, "bystander", "value")
				series.Record(offset, time.Since(startTime)-offset, err)
			})
		}
	})
	return func() *load.Result {
		cancel()
		writes.Wait()
		total, seconds := series.Summarize()
		result := &load.Result{Name: "bystander", StartTime: startTime, Seconds: float64(len(seconds)), Writes: total}
		for _, second := range seconds {
			result.WorstSecondP99 = max(result.WorstSecondP99, second.P99)
		}
		return result
	}
}
