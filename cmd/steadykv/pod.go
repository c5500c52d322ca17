package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/app/statefulset"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/node/member"
)

func newPodCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "pod [-- MEMBER_FLAGS]",
		Short: "Run a member in a Kubernetes StatefulSet, as the Helm chart does",
		Long: `Run a member whose cluster follows the replica count of its StatefulSet.

--name is the pod's name, and begins the hosts of its advertised URLs. The service account must be
able to get the StatefulSet's scale and the service account STATEFULSET, to list claims,
and to get, create and patch the ConfigMap STATEFULSET-formation.
The flags before -- are for the calls that add and remove members.`,
		RunE: func(command *cobra.Command, memberFlags []string) error {
			settings, err := config.Load(memberFlags, os.Environ())
			if err != nil {
				return err
			}
			newClient := func(ctx context.Context, endpoint string) (*clientv3.Client, error) {
				flags.endpoints = []string{endpoint}
				return flags.newEtcdClient(ctx)
			}
			checkStop := func(ctx context.Context, endpoints []string, isStopping func(string) bool) (statefulset.StopCheck, error) {
				flags.endpoints = endpoints
				return checkPodStop(ctx, &flags, settings, isStopping)
			}
			readStatus := func(ctx context.Context, endpoint string) *member.Status {
				flags.endpoints = []string{endpoint}
				return readPodStatus(ctx, &flags)
			}
			return runServer(command.Context(), settings, func(ctx context.Context, settings *config.Config, logger *slog.Logger, notify func(string)) error {
				return statefulset.Run(ctx, statefulset.Options{Settings: settings, Logger: logger, Notify: notify, NewClient: newClient, ReadStatus: readStatus, CheckStop: checkStop})
			})
		},
	}
	flags.register(command)
	flags.registerCredentials(command)
	_ = command.Flags().MarkHidden("endpoints") // The flag exists.
	return command
}

// readPodStatus returns the status of the only endpoint of flags, or nil.
func readPodStatus(ctx context.Context, flags *clientFlags) *member.Status {
	client, err := flags.newHTTPClient()
	if err != nil {
		return nil // The calls that change the membership report that error.
	}
	defer client.CloseIdleConnections()
	return flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)[0].Status
}

// checkPodStop is `member can-stop` for the pod whose member has settings and is the first endpoint of flags.
// One of its links may be what makes a peer look faulty, so any other member's approval suffices too. Without its own status, their refusals count as well.
func checkPodStop(ctx context.Context, flags *clientFlags, settings *config.Config, isStopping func(name string) bool) (check statefulset.StopCheck, statusErr error) {
	client, err := flags.newHTTPClient()
	if err != nil {
		return check, err
	}
	defer client.CloseIdleConnections()
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, resolveOwnAddress(settings, address))
	}
	_ = wait.Sleep(ctx, inactivityDelay) // The request fails if ctx has ended.
	otherEndpoints := flags.endpoints[1:]
	flags.endpoints = flags.endpoints[:1]
	response := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)[0]
	view := response.Status
	if view == nil {
		statusErr = fmt.Errorf("read the status of %s: %s", response.Endpoint, response.Error)
	} else if view.IsLearner {
		return check, nil
	} else if check = evaluateStop(view, isStopping); check.Err == nil {
		return check, nil
	}
	flags.endpoints = otherEndpoints
	for _, other := range flags.requestAll(ctx, client, http.MethodGet, api.StatusPath) {
		if other.Status == nil || view != nil && other.Status.ClusterID != view.ClusterID || isStopping(other.Status.Name) {
			continue
		}
		otherCheck := evaluateStop(other.Status, isStopping)
		if otherCheck.Err == nil {
			return otherCheck, nil
		}
		// The stop of a member that its peers do not hear changes nothing.
		if view == nil && !check.HasLeader && slices.ContainsFunc(other.Status.Members, func(known member.MemberStatus) bool {
			return known.Name == settings.Name && known.Role != "learner" && known.Health.IsReachable
		}) {
			check, statusErr = otherCheck, nil
		}
	}
	return check, statusErr
}

// evaluateStop is checkStop for the members of view whose names satisfy isStopping.
func evaluateStop(view *member.Status, isStopping func(name string) bool) statefulset.StopCheck {
	check := statefulset.StopCheck{HasLeader: view.Leader != 0}
	var stopped []member.MemberStatus
	for _, known := range view.Members {
		if known.Role != "learner" {
			check.VoterCount++
		}
		if isStopping(known.Name) {
			stopped = append(stopped, known)
		}
	}
	_, check.Err = checkStop(view, stopped)
	return check
}

// resolveOwnAddress replaces the advertised client address of settings with the listen address on its port, so that a pod reaches its own member without DNS.
func resolveOwnAddress(settings *config.Config, address string) string {
	own := settings.AdvertiseClientURLs[0]
	index := slices.IndexFunc(settings.ListenClientURLs, func(listen url.URL) bool { return listen.Scheme == own.Scheme && listen.Port() == own.Port() })
	if address != own.Host || index < 0 {
		return address
	}
	return settings.ListenClientURLs[index].Host
}
