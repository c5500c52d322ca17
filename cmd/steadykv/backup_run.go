package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/storage/archive"
)

// backupWindowBytes is the flow-control window of a backup. A member sees progress whenever a quarter of it has been read,
// and ends the call after a minute without. By default, gRPC grows the window to 16 MiB.
const backupWindowBytes = 4 << 20

// metricsTimeout bounds the reading and the writing of one request for the metrics.
const metricsTimeout = 10 * time.Second

func newBackupRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run LOCATION", Short: "Write full and incremental backups until stopped", Args: requireArguments(1),
		Long: "Write full and incremental backups of a running cluster until stopped.\n\n" + locationHelp +
			" A later run continues where this one stopped, and two may run at once.",
	}
	var client clientFlags
	var store storeFlags
	client.register(command)
	client.registerCredentials(command)
	store.register(command)
	interval, fullInterval, retention := model.Duration(2*time.Second), model.Duration(6*time.Hour), model.Duration(7*24*time.Hour)
	flags := command.Flags()
	flags.Var(&interval, "interval", "time between incremental backups")
	flags.Var(&fullInterval, "full-every", "longest time between full backups; one also follows increments of four times its size")
	flags.Var(&retention, "keep", "how far back every state stays restorable")
	replacedCluster := flags.String("replaces-cluster", "0", "hexadecimal ID of the cluster whose backups LOCATION holds, if this one was restored in its place")
	metricsAddress := flags.String("listen-metrics", "", "HOST:PORT at which to serve /metrics")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		settings := archive.WriterConfig{
			EndpointCount: len(client.endpoints), Interval: time.Duration(interval), FullInterval: time.Duration(fullInterval), Retention: time.Duration(retention),
			LocationID: xxhash.Sum64String(arguments[0]), Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
		}
		if settings.Interval <= 0 || settings.Interval > archive.MaxInterval || settings.FullInterval <= 0 || settings.Retention <= 0 {
			return fmt.Errorf("--interval is %v, --full-every %v and --keep %v, expected all above 0, and --interval at most %v", interval, fullInterval, retention, archive.MaxInterval)
		}
		if settings.ReplacedClusterID, err = strconv.ParseUint(*replacedCluster, 16, 64); err != nil {
			return fmt.Errorf("--replaces-cluster is %q, expected a hexadecimal cluster ID", *replacedCluster)
		}
		if settings.Store, err = store.openStore(command.Context(), arguments[0]); err != nil {
			return err
		}
		// The client outlasts a signal, for the last increment.
		etcdClient, err := client.newEtcdClient(context.WithoutCancel(command.Context()),
			grpc.WithStaticStreamWindowSize(backupWindowBytes), grpc.WithStaticConnWindowSize(4*backupWindowBytes))
		if err != nil {
			return err
		}
		defer etcdClient.Close()
		// clientv3 logs in before each stream. In the same round robin, the logins would keep the streams off every second member.
		loginClient, err := client.newEtcdClient(etcdClient.Ctx())
		if err != nil {
			return err
		}
		defer loginClient.Close()
		etcdClient.Auth = loginClient.Auth
		if directory, isDirectory := settings.Store.(archive.Directory); isDirectory {
			if err := createDirectory(command.Context(), string(directory)); err != nil {
				return err
			}
		}
		settings.Connection = etcdClient.ActiveConnection()
		writer := archive.NewWriter(settings)
		if *metricsAddress != "" {
			listener, err := net.Listen("tcp", strings.TrimPrefix(*metricsAddress, "http://"))
			if err != nil {
				return fmt.Errorf("--listen-metrics: %w", err)
			}
			server := &http.Server{Handler: writer.NewMetricsHandler(), ReadTimeout: metricsTimeout, WriteTimeout: metricsTimeout}
			defer server.Close()
			go func() { _ = server.Serve(listener) }()
			settings.Logger.Info("serving metrics", "address", listener.Addr().String())
		}
		return writer.Run(command.Context())
	}
	return command
}

// createDirectory returns at the end of ctx, even if path is on a hung mount.
func createDirectory(ctx context.Context, path string) error {
	result := make(chan error, 1)
	go func() { result <- os.MkdirAll(path, 0o700) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("stopped before the location %q responded", path)
	}
}
