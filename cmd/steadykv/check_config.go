package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/storage"
)

func newCheckConfigCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check-config {--pid PID | MEMBER_FLAGS}",
		Short: "Check whether a member would accept a configuration, while etcd still runs",
		Long: `Check a member's flags, ETCD_* variables or --config-file, and the keys and certificates that they name.
--pid takes the flags, variables and working directory of a running etcd instead.

It writes nothing and opens no port, so it does not find a listen address or a path that cannot be used.
The exit status is 1 if another setting would stop start-up.`,
		Example:            "  steadykv check-config --pid $(pidof etcd)\n  steadykv check-config --config-file /etc/etcd/etcd.yaml",
		DisableFlagParsing: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			arguments, environment, err := selectConfiguration(arguments)
			if err == nil {
				err = checkConfiguration(command.OutOrStdout(), arguments, environment)
			}
			if errors.Is(err, flag.ErrHelp) {
				return command.Help()
			}
			return err
		},
	}
}

// selectConfiguration returns the member's arguments and environment. With --pid, it changes the working directory.
func selectConfiguration(arguments []string) (memberArguments, environment []string, err error) {
	if len(arguments) > 0 && arguments[0] == "--" {
		arguments = arguments[1:]
	}
	text, hasPID := strings.CutPrefix(strings.Join(arguments, "="), "--pid")
	if !hasPID {
		return arguments, os.Environ(), nil
	}
	pid, err := strconv.Atoi(strings.TrimPrefix(text, "="))
	if err != nil {
		return nil, nil, fmt.Errorf("the arguments are %q, expected --pid, one process ID and nothing else", arguments)
	}
	directory := fmt.Sprint("/proc/", pid)
	commandLine, commandErr := os.ReadFile(filepath.Join(directory, "cmdline"))
	variables, variableErr := os.ReadFile(filepath.Join(directory, "environ"))
	if err := errors.Join(commandErr, variableErr, os.Chdir(filepath.Join(directory, "cwd"))); err != nil {
		return nil, nil, fmt.Errorf("--pid %d must be a running process of this user, unless this user is root: %w", pid, err)
	}
	return strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:], strings.Split(string(variables), "\x00"), nil
}

func checkConfiguration(output io.Writer, arguments, environment []string) error {
	settings, err := config.Load(arguments, environment)
	if err != nil {
		return err
	}
	if settings.ShowVersion {
		return errors.New("--version is no configuration")
	}
	fmt.Fprintf(output, "name: %s\ndata directory: %s\n", settings.Name, settings.DataDirectory)
	fmt.Fprintf(output, "client URLs: %s\n", strings.Join(config.FormatURLs(settings.ListenClientURLs), ","))
	fmt.Fprintf(output, "peer URLs: %s (open these ports for UDP too)\n", strings.Join(config.FormatURLs(settings.ListenPeerURLs), ","))
	for _, peer := range settings.InitialCluster {
		fmt.Fprintf(output, "initial member: %s=%s\n", peer.Name, strings.Join(peer.PeerURLs, ","))
	}
	for _, notice := range settings.Notices {
		fmt.Fprintf(output, "no effect: %s: %s\n", notice.Setting, notice.Reason)
	}
	for _, warning := range listWarnings(settings) {
		fmt.Fprintln(output, "warning:", warning)
	}
	logger := slog.New(slog.DiscardHandler)
	_, clientErr := settings.ClientTLS.Load(logger)
	_, peerErr := settings.PeerTLS.Load(logger)
	_, tokenErr := auth.NewTokens(settings.AuthToken, settings.AuthTokenTTL)
	_, copyErr := raft.ParseCopyLimit(settings.InitialDiskCopies)
	if copyErr != nil {
		copyErr = fmt.Errorf("--initial-disk-copies: %w", copyErr)
	}
	if err := errors.Join(clientErr, peerErr, tokenErr, copyErr); err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, "the configuration is valid")
	return err
}

func listWarnings(settings *config.Config) (warnings []string) {
	if err := storage.CheckFormat(vfs.OS{}, settings.DataDirectory); err != nil {
		warnings = append(warnings, err.Error())
	}
	if settings.FormationError != nil {
		warnings = append(warnings, fmt.Sprint("an empty data directory would not start: ", settings.FormationError))
	}
	if settings.JoinsExistingCluster && len(settings.InitialCluster) == 1 {
		warnings = append(warnings, "an empty data directory would not start: --initial-cluster-state=existing, but --initial-cluster names no other member")
	}
	isBelowVersion4 := settings.MaxClusterVersion != 0 && version.Cluster(settings.MaxClusterVersion) < version.Cluster4
	if limit, err := raft.ParseCopyLimit(settings.InitialDiskCopies); err == nil && limit != raft.AnyCopies && isBelowVersion4 {
		warnings = append(warnings, fmt.Sprintf("a new cluster would not form: --initial-disk-copies=%v needs a --max-cluster-version of at least %d", limit, version.Cluster4))
	}
	if settings.HeartbeatInterval != 0 || settings.ElectionTimeout != 0 {
		warnings = append(warnings, "--heartbeat-interval and --election-timeout replace the automatic timeouts, and can delay a failover; remove them")
	}
	if settings.ForcesNewCluster {
		warnings = append(warnings, "--force-new-cluster would make this member a cluster of one")
	}
	for _, expiry := range settings.ReadCertificateExpiries() {
		if problem := expiry.Describe(time.Now()); problem != "" {
			warnings = append(warnings, problem)
		}
	}
	return warnings
}
