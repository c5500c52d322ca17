package member

import (
	"runtime"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/version"
)

// listTemplateMetrics returns the metrics that exist only because monitoring templates for etcd read them.
func listTemplateMetrics() []metric {
	return []metric{
		newCounter("etcd_mvcc_put_total", "Keys written.", func(s *sample) float64 { return float64(s.store.PutCount) }),
		newCounter("etcd_mvcc_delete_total", "Keys deleted.", func(s *sample) float64 { return float64(s.store.DeleteCount) }),
		newCounter("etcd_debugging_mvcc_db_compaction_keys_total", "Versions removed from the index.", func(s *sample) float64 { return float64(s.store.RemovedVersionCount) }),
		newGauge("etcd_debugging_mvcc_pending_events_total", "Revisions that await their matching against the watches.", func(s *sample) float64 {
			store := s.node.machine.Store()
			return float64(max(0, store.RevisionGaps().CountRevisions(s.watches.Revision, store.Revision())))
		}),
		newCounter("etcd_debugging_lease_granted_total", "Leases granted.", func(s *sample) float64 { return float64(s.node.machine.LeaseCounts.Granted.Load()) }),
		newCounter("etcd_debugging_lease_revoked_total", "Leases revoked or expired.", func(s *sample) float64 { return float64(s.node.machine.LeaseCounts.Revoked.Load()) }),
		newCounter("etcd_debugging_lease_renewed_total", "Renewals that this member has granted as leader.", func(s *sample) float64 { return float64(s.replica.RenewedLeases) }),
		newGauge("etcd_debugging_auth_revision", "Revision of the auth state.", func(s *sample) float64 { return float64(s.node.machine.Auth().Revision()) }),
		newGauge("etcd_disk_wal_write_bytes_total", "Bytes written to the data directory.", func(s *sample) float64 { return float64(s.disk.WrittenBytes) }),
		newGauge("etcd_server_snapshot_apply_in_progress_total", "1 while this member imports state.", func(s *sample) float64 { return convertBool(s.replica.Raft.IsImporting) }),
		newLabelMetric("etcd_cluster_version", "cluster_version", version.EtcdCluster[:len("3.x")]),
		newLabelMetric("etcd_server_go_version", "server_go_version", runtime.Version()),
	}
}

func newLabelMetric(name, label, value string) metric {
	return metric{prometheus.NewDesc(name, "A version, as a label.", nil, prometheus.Labels{label: value}), prometheus.GaugeValue, func(*sample) float64 { return 1 }}
}
