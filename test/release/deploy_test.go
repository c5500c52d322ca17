package release_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// etcdMetricNames are the metrics that etcd's standard alerts and dashboards use.
const etcdMetricNames = `
etcd_server_has_leader etcd_server_leader_changes_seen_total etcd_server_proposals_failed_total etcd_server_quota_backend_bytes
etcd_disk_wal_fsync_duration_seconds_bucket etcd_disk_backend_commit_duration_seconds_bucket
etcd_mvcc_db_total_size_in_bytes etcd_mvcc_db_total_size_in_use_in_bytes
etcd_network_peer_round_trip_time_seconds_bucket etcd_network_peer_sent_failures_total
grpc_server_handled_total grpc_server_handling_seconds_bucket grpc_server_started_total
etcd_server_is_leader etcd_server_is_learner etcd_server_id etcd_server_version etcd_server_proposals_pending
etcd_server_proposals_committed_total etcd_server_proposals_applied_total etcd_server_slow_apply_total
etcd_debugging_mvcc_keys_total etcd_debugging_mvcc_watcher_total etcd_debugging_mvcc_slow_watcher_total
etcd_debugging_mvcc_current_revision etcd_debugging_mvcc_compact_revision
etcd_network_client_grpc_sent_bytes_total etcd_network_client_grpc_received_bytes_total`

var metricNamePattern = regexp.MustCompile(`\b(etcd|steadykv|grpc_server|process)_[a-z0-9_]+`)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	harness.RequireNoError(t, err)
	return string(content)
}

func TestNamedMetricsAreExportedAndDocumented(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--metrics=extensive"}})
	// steadykv_degraded exists only while a condition is active, and steadykv_top_* only while the member has load.
	member := cluster.Members[0]
	cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	_, err := cluster.NewClient().Put(harness.NewContext(t), "key", "value")
	harness.RequireNoError(t, err)
	var exported string
	memberClient := cluster.NewClient(member)
	harness.WaitUntil(t, member.Name+" exports steadykv_degraded and steadykv_top_load_ratio", func() bool {
		_, err := memberClient.Get(harness.NewContext(t), "key")
		harness.RequireNoError(t, err)
		exported = string(cluster.GetHTTP(member, "/metrics"))
		return strings.Contains(exported, "\nsteadykv_degraded{") && strings.Contains(exported, "\nsteadykv_top_load_ratio{")
	})
	exportedNames := metricNamePattern.FindAllString(exported, -1)

	sources := map[string]string{"etcdMetricNames": etcdMetricNames}
	for _, path := range []string{"deploy/prometheus-rules.yaml", "deploy/grafana-dashboard.json", "docs/monitoring.md", "docs/operations.md", "docs/runbooks.md"} {
		sources[path] = readRepositoryFile(t, path)
	}
	for source, text := range sources {
		names := metricNamePattern.FindAllString(text, -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", source)
		}
		for _, name := range names {
			if !slices.Contains(exportedNames, name) {
				t.Errorf("%s names %s, which /metrics lacks", source, name)
			}
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (steadykv_\w+)`).FindAllStringSubmatch(exported, -1) {
		if !strings.Contains(sources["docs/monitoring.md"], "`"+match[1]+"`") {
			t.Errorf("docs/monitoring.md lacks %s", match[1])
		}
	}
}

func TestStaticPodSurvivesCatchUpAndKeepsItsMarker(t *testing.T) {
	var pod corev1.Pod
	harness.RequireNoError(t, yaml.UnmarshalStrict([]byte(readRepositoryFile(t, "deploy/kubeadm-static-pod.yaml")), &pod))
	container := pod.Spec.Containers[0]
	var environment []string
	for _, variable := range container.Env {
		environment = append(environment, variable.Name+"="+variable.Value)
	}
	settings, err := config.Load(container.Command[1:], environment)
	harness.RequireNoError(t, err)
	if len(settings.Notices) > 0 {
		t.Errorf("flags without effect: %v", settings.Notices)
	}
	for _, probe := range []*corev1.Probe{container.StartupProbe, container.LivenessProbe} {
		if probe.HTTPGet.Path != "/livez" || probe.HTTPGet.Port.String() != settings.ListenMetricsURLs[0].Port() {
			t.Errorf("probe is %v, expected /livez on the metrics port", probe.HTTPGet)
		}
	}
	hostPaths := map[string]string{}
	for _, mount := range container.VolumeMounts {
		for _, volume := range pod.Spec.Volumes {
			if volume.Name == mount.Name && volume.HostPath != nil {
				hostPaths[mount.MountPath] = volume.HostPath.Path
			}
		}
	}
	if volume := pod.Spec.Volumes[0]; volume.Name != "etcd-data" || volume.HostPath.Path != "/var/lib/etcd" || hostPaths[settings.DataDirectory] != volume.HostPath.Path {
		t.Errorf("the data volume is %q at %q, expected etcd-data at /var/lib/etcd, which kubeadm reset deletes", volume.Name, hostPaths[settings.DataDirectory])
	}
	if actual := hostPaths[settings.PreviousDataDirectory]; actual != "/var/lib/steadykv" {
		t.Errorf("--previous-data-dir has the host path %q, expected /var/lib/steadykv of the released manifests", actual)
	}
	if actual := hostPaths[settings.HostRecordDirectory]; actual != "/var/lib/steadykv-host" {
		t.Errorf("--host-record-dir has the host path %q, expected the durable /var/lib/steadykv-host", actual)
	}
	if hostPaths[settings.DataDirectory] == "" || !strings.HasPrefix(hostPaths[settings.MarkerDirectory], "/dev/shm/") {
		t.Errorf("host paths are %v, expected one for %q and one in /dev/shm for %q", hostPaths, settings.DataDirectory, settings.MarkerDirectory)
	}
}

func TestUnitAndImageProvideTheirHostRecordDirectory(t *testing.T) {
	for path, declaration := range map[string]string{"deploy/steadykv.service": `(?m)^StateDirectory=(.* )?`, "deploy/Dockerfile": `(?m)^VOLUME /var/lib/`} {
		content := readRepositoryFile(t, path)
		match := regexp.MustCompile(`(?m)^\w+[= ]ETCD_HOST_RECORD_DIR=/var/lib/(\S+)$`).FindStringSubmatch(content)
		if match == nil || !regexp.MustCompile(declaration+match[1]+`( |$)`).MatchString(content) {
			t.Errorf("%s sets no ETCD_HOST_RECORD_DIR that it makes writable and durable", path)
		}
	}
}
