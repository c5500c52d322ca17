package member

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// slowApplyThreshold is etcd's, for etcd_server_slow_apply_total.
const slowApplyThreshold = 100 * time.Millisecond

// observations are the metrics that the goroutines update. The others are read at each scrape.
type observations struct {
	syncSeconds                                      prometheus.Histogram
	slowApplies, hashMismatches, backPressureSeconds prometheus.Counter
}

// sample is the state that one scrape reports.
type sample struct {
	node    *node
	replica replica.Status
	store   mvcc.Stats
	disk    storage.Stats
	quota   quotaSample
	watches watch.Stats
}

type metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*sample) float64
}

func newGauge(name, help string, getValue func(*sample) float64) metric {
	return metric{prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, getValue}
}

func newCounter(name, help string, getValue func(*sample) float64) metric {
	return metric{prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, getValue}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func listMetrics() []metric {
	return []metric{
		newGauge("etcd_server_has_leader", "1 if this member knows a leader.", func(s *sample) float64 { return convertBool(s.replica.Raft.Leader != 0) }),
		newGauge("etcd_server_is_leader", "1 if this member leads.", func(s *sample) float64 { return convertBool(s.replica.Raft.Leader == s.node.identity.ID) }),
		newGauge("etcd_server_is_learner", "1 if this member is a learner or awaits promotion.", func(s *sample) float64 { return convertBool(s.node.isLearner(s.replica.Raft)) }),
		newCounter("etcd_server_leader_changes_seen_total", "Terms in which this member saw a leader.", func(s *sample) float64 { return float64(s.replica.LeaderChanges) }),
		newCounter("etcd_server_proposals_failed_total", "Writes that timed out or were shed.", func(s *sample) float64 { return float64(s.node.failedProposalCount.Load()) }),
		newGauge("etcd_server_proposals_pending", "Writes of this member that are not applied yet.", func(s *sample) float64 { return float64(s.replica.PendingProposals) }),
		newGauge("etcd_server_proposals_committed_total", "Commit index. An entry is a batch of writes.", func(s *sample) float64 { return float64(s.replica.Raft.CommitIndex) }),
		newGauge("etcd_server_proposals_applied_total", "Applied index. An entry is a batch of writes.", func(s *sample) float64 { return float64(s.replica.AppliedIndex) }),
		newGauge("etcd_server_quota_backend_bytes", "Quota of the retained keys and history.", func(s *sample) float64 { return float64(s.quota.getReportedBytes()) }),
		newGauge("etcd_mvcc_db_total_size_in_bytes", "Size of the data directory, without its free files.", func(s *sample) float64 { return float64(s.disk.TotalBytes - s.disk.FreeBytes) }),
		newGauge("steadykv_free_file_bytes", "Files in the data directory that await reuse by the log.", func(s *sample) float64 { return float64(s.disk.FreeBytes) }),
		newGauge("etcd_mvcc_db_total_size_in_use_in_bytes", "Part of the data directory that retained data needs.", func(s *sample) float64 { return float64(s.disk.InUseBytes) }),
		newGauge("etcd_debugging_mvcc_keys_total", "Live keys.", func(s *sample) float64 { return float64(s.store.Keys) }),
		newGauge("etcd_debugging_mvcc_current_revision", "Current revision.", func(s *sample) float64 { return float64(s.node.machine.Store().Revision()) }),
		newGauge("etcd_debugging_mvcc_compact_revision", "Revision of the last compaction.", func(s *sample) float64 { return float64(s.node.machine.Store().CompactRevision()) }),
		newGauge("etcd_debugging_mvcc_watch_stream_total", "Open watch streams.", func(s *sample) float64 { return float64(s.watches.Streams) }),
		newGauge("etcd_debugging_mvcc_watcher_total", "Open watches.", func(s *sample) float64 { return float64(s.watches.Watchers) }),
		newGauge("etcd_debugging_mvcc_slow_watcher_total", "Watches that are served from history.", func(s *sample) float64 { return float64(s.watches.LaggingWatchers) }),
		newGauge("steadykv_watch_queued_bytes", "Memory of the responses that watch streams have not sent.", func(s *sample) float64 { return float64(s.watches.QueuedBytes) }),
		newCounter("steadykv_watch_evictions_total", "Watches that began to lag because they delayed the others.", func(s *sample) float64 { return float64(s.watches.Evictions) }),
		newCounter("steadykv_watch_unloads_total", "Times that a slow watch stream had to read its queued events from the store again.", func(s *sample) float64 { return float64(s.watches.Unloads) }),
		newCounter("etcd_debugging_mvcc_events_total", "Events queued for watches.", func(s *sample) float64 { return float64(s.watches.Events) }),
		newCounter("etcd_debugging_server_lease_expired_total", "Leases that expired.", func(s *sample) float64 { return float64(s.replica.ExpiredLeases) }),
		newGauge("steadykv_cluster_version", "Cluster version that this member has applied.", func(s *sample) float64 { return float64(s.node.machine.ClusterVersion()) }),
		newGauge("steadykv_leases", "Granted leases.", func(s *sample) float64 { return float64(s.node.machine.Leases().Len()) }),
		newGauge("steadykv_leases_overdue", "On the leader, leases that live only because a leader change restarted their TTL.", func(s *sample) float64 { return float64(s.replica.OverdueLeases) }),
		newCounter("steadykv_delegated_entries_total", "Entries that this leader had a follower forward.", func(s *sample) float64 { return float64(s.replica.Forwarding.Delegated) }),
		newCounter("steadykv_late_entry_copies_total", "Delegated entries that this leader then sent itself.", func(s *sample) float64 { return float64(s.replica.Forwarding.Supplied) }),
		newCounter("steadykv_handoffs_total", "Handoffs of leadership that this member started.", func(s *sample) float64 { return float64(s.replica.Handoffs) }),
		newGauge("steadykv_serving_mode", "0 serve, 1 redirect_calls, 2 redirect_all, 3 forward, 4 unavailable.", func(s *sample) float64 { return float64(s.replica.Mode) }),
		newGauge("steadykv_lag_seconds", "Time since most peers applied what this member has not.", func(s *sample) float64 { return s.replica.Lag.Seconds() }),
		newGauge("steadykv_last_repair_timestamp_seconds", "When this process last began to replace damaged data or restarted after a failed sync, or 0.", func(s *sample) float64 {
			return convertBool(s.node.isRepair || s.node.config.FollowsDiskFailure) * float64(s.node.startedAt.Unix())
		}),
		newGauge("steadykv_damaged_values", "Stored values that are known to be damaged and are not repaired yet.", func(s *sample) float64 {
			corruptedCount, _ := s.node.storage.CountCorruptedValues()
			return float64(corruptedCount)
		}),
		newGauge("steadykv_unavailable_values", "Damaged values that no peer supplies.", func(s *sample) float64 { return float64(s.store.UnavailableValues) }),
		newCounter("steadykv_repaired_values_total", "Damaged values that were rewritten durably.", func(s *sample) float64 {
			_, repairedCount := s.node.storage.CountCorruptedValues()
			return float64(repairedCount)
		}),
		newGauge("steadykv_commits_blocked", "1 while full or hung disks leave no majority that can store a write.", func(s *sample) float64 { return convertBool(checkCommits(s.replica.Members) != nil) }),
		newGauge("steadykv_alarms", "Active NOSPACE and CORRUPT alarms.", func(s *sample) float64 { return float64(len(s.node.machine.Alarms())) }),
		newGauge("steadykv_needs_operator", "1 if a majority answers, but is no quorum without a command that status names.", func(s *sample) float64 { return convertBool(s.replica.Raft.Recovery.NeedsOperator()) }),
		{
			prometheus.NewDesc("steadykv_needs_command", "1 while the command in the label would restore the quorum.", nil, prometheus.Labels{"command": acceptCommand}),
			prometheus.GaugeValue, func(s *sample) float64 { return convertBool(s.replica.Raft.Recovery.IsAcceptance()) },
		},
		newGauge("steadykv_unsynced_bytes", "Log entries that await the local disk.", func(s *sample) float64 { return float64(s.replica.Raft.UnsyncedBytes) }),
		newGauge("steadykv_sync_pending_seconds", "Age of the log write in flight.", func(s *sample) float64 { return s.node.storage.GetActivity().InFlightAge.Seconds() }),
		newGauge("steadykv_retained_bytes", "Keys and history that count against the quota.", func(s *sample) float64 { return float64(s.store.GetQuotaUsage().RetainedBytes) }),
		newGauge("steadykv_resident_value_bytes", "Memory that holds values.", func(s *sample) float64 { return float64(s.store.ResidentBytes) }),
		newGauge("steadykv_quota_used_ratio", "Highest used share of the quotas of retained data, memory and disk.", func(s *sample) float64 { return s.quota.getUsedShare() }),
		newGauge("steadykv_store_memory_used_bytes", "Memory of the index and the resident values.", func(s *sample) float64 { return float64(s.store.UsedMemoryBytes) }),
		newGauge("steadykv_store_memory_free_bytes", "Memory that the store has mapped and does not use.", func(s *sample) float64 { return float64(s.store.FreeMemoryBytes) }),
		newGauge("steadykv_store_memory_limit_bytes", "Used memory beyond which values are read on demand.", func(s *sample) float64 { return float64(s.node.config.Limits.StoreBytes) }),
		newCounter("steadykv_disk_written_bytes_total", "Bytes written to the data directory.", func(s *sample) float64 { return float64(s.disk.WrittenBytes) }),
		newCounter("steadykv_checkpoints_total", "Checkpoints written.", func(s *sample) float64 { return float64(s.disk.CheckpointCount) }),
		newGauge("steadykv_catch_up_phase", "Not 0 while state or history is transferred to this member.", func(s *sample) float64 { return float64(s.replica.Members[0].Report.CatchUp.Phase) }),
		newGauge("steadykv_catch_up_transferred_bytes", "Bytes received by the current transfer.", func(s *sample) float64 { return float64(s.replica.Members[0].Report.CatchUp.TransferredBytes) }),
		newGauge("steadykv_catch_up_remaining_bytes", "Estimated bytes that the current transfer lacks.", func(s *sample) float64 { return float64(s.replica.Members[0].Report.CatchUp.RemainingBytes) }),
	}
}

// collector exports a Member's metrics, under etcd's names where etcd has one.
type collector struct {
	member       *Member
	observations observations
	metrics      []metric

	id, release, diskFailing, degraded, linkLoss *prometheus.Desc
}

func newCollector(m *Member) *collector {
	return &collector{
		member: m, metrics: append(listMetrics(), listTemplateMetrics()...),
		observations: observations{
			syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
				Name: "etcd_disk_wal_fsync_duration_seconds", Help: "Duration of a log write and its sync.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
			}),
			slowApplies:         prometheus.NewCounter(prometheus.CounterOpts{Name: "etcd_server_slow_apply_total", Help: "Entries that took over 100 ms to apply."}),
			backPressureSeconds: prometheus.NewCounter(prometheus.CounterOpts{Name: "steadykv_watch_back_pressure_seconds_total", Help: "Time for which writes waited for the matching of earlier ones against the watches."}),
			hashMismatches:      prometheus.NewCounter(prometheus.CounterOpts{Name: "steadykv_hash_mismatches_total", Help: "State hashes of peers that differed from this member's."}),
		},
		id:          prometheus.NewDesc("etcd_server_id", "The member's ID, as a label.", []string{"server_id"}, nil),
		release:     prometheus.NewDesc("steadykv_release", "The member's release, as a label.", []string{"release"}, nil),
		diskFailing: prometheus.NewDesc("steadykv_disk_failing", "1 while this member's disk is full or fails, also before the member has started.", nil, nil),
		degraded:    prometheus.NewDesc("steadykv_degraded", "1 while a health condition of this member is active.", []string{"condition"}, nil),
		linkLoss:    prometheus.NewDesc("steadykv_peer_receive_loss_ratio", "Share of a peer's recent probes that was lost.", []string{"From"}, nil),
	}
}

// Describe sends nothing, which makes this an unchecked collector.
func (c *collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(output chan<- prometheus.Metric) {
	output <- c.observations.syncSeconds
	output <- c.observations.slowApplies
	output <- c.observations.hashMismatches
	output <- c.observations.backPressureSeconds
	// The log is the store, so a backend commit is a log sync.
	output <- renamedMetric{c.observations.syncSeconds, prometheus.NewDesc("etcd_disk_backend_commit_duration_seconds", "Same as the log sync, as there is no separate backend.", nil, nil)}
	output <- prometheus.MustNewConstMetric(c.release, prometheus.GaugeValue, 1, version.Release)
	output <- prometheus.MustNewConstMetric(c.diskFailing, prometheus.GaugeValue, convertBool(c.member.CheckDisk() != nil))
	n := c.member.node.Load()
	if n == nil {
		return
	}
	current := &sample{n, n.replica.GetStatus(), n.machine.Store().Stats(), n.storage.Stats(), n.quota.takeSample(), n.hub.Stats()}
	for _, metric := range c.metrics {
		output <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(current))
	}
	output <- prometheus.MustNewConstMetric(c.id, prometheus.GaugeValue, 1, replica.FormatID(n.identity.ID))
	n.collectPrefixMetrics(output)
	self := current.replica.Members[0]
	if !self.HealthStatus.IsHealthy() {
		output <- prometheus.MustNewConstMetric(c.degraded, prometheus.GaugeValue, 1, self.HealthStatus.Code.String())
	}
	for _, link := range self.Links {
		output <- prometheus.MustNewConstMetric(c.linkLoss, prometheus.GaugeValue, link.ReceiveLoss, replica.FormatID(link.PeerID))
	}
}

// renamedMetric exports the value of a metric under another description.
type renamedMetric struct {
	prometheus.Metric
	description *prometheus.Desc
}

func (m renamedMetric) Desc() *prometheus.Desc { return m.description }
