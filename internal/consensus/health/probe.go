package health

import (
	"encoding/binary"
	"math"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// A probe has this layout. u64 is little-endian, uv is a uvarint, v is a varint,
// time is a uv of microseconds and share is a uv of millionths.
//
//	version   byte 1
//	header    u64 incarnation, uv sequence, v send time in nanoseconds
//	handoff   uv term, byte repeat count, byte fault kinds, time age
//	report    uv term, u64 leader, uv applied index, uv durable index, v revision,
//	          share buffer fill, byte mode, 6 booleans (serving, promoted,
//	          complete history, requests drain, disk full, CPU congested)
//	catch-up  byte phase, uv transferred bytes, uv remaining bytes, uv bytes/s
//	disk      time pending age, time peak, time mean
//	slowness  share
//	health status   byte code, uv conditions, time duration, u64 value, u64 threshold
//	          (both IEEE 754)
//	links     uv count, then for each: u64 peer, boolean unresponsive, (uv lost,
//	          uv expected) of the short and the long window, time round trip,
//	          time unacknowledged age
//	echo      u64 receiver's incarnation, v receiver's last send time plus the
//	          time since it arrived, in nanoseconds
//	clients   optional: uv connections, uv watch streams, share of slow
//	          connections, time round trip
//	gap       after clients, during a backfill or before features: v first revision, v last revision
//	features  boolean accepts deadlines, optional booleans claims maintenance and
//	          has large proposal, optional u64 standby, optional time steal delay,
//	          then any later fields, which a reader ignores
//
// Only the echo differs between the receivers of one round, except on the links of sparse.go.
const probeVersion = 1

const (
	// MaxProbeBytes bounds a probe, and leaves room for the headers of a datagram.
	MaxProbeBytes = 1128
	// maxProbeLinks bounds the links in a probe. Voters come first.
	maxProbeLinks = 32
	// maxEncodedDuration is the value at which encoded durations saturate.
	maxEncodedDuration = 24 * time.Hour
	shareScale         = 1_000_000
)

// link is what one member measures about one peer.
type link struct {
	peerID         uint64
	isUnresponsive bool
	// loss clients the probes from the peer to the member.
	loss      [windowCount]lossCount
	roundTrip time.Duration
	// unacknowledgedAge concerns the messages from the member to the peer.
	unacknowledgedAge time.Duration
}

// row is one member's part of the matrix.
type row struct {
	report       Report
	disk         Disk
	slowShare    float64
	healthStatus HealthStatus
	links        []link
}

// findLink returns the link to peerID, or nil if the row has none.
func (r *row) findLink(peerID uint64) *link {
	for i := range r.links {
		if r.links[i].peerID == peerID {
			return &r.links[i]
		}
	}
	return nil
}

type probe struct {
	incarnation, sequence uint64
	sentAt                time.Duration
	handoff               HandoffRecord
	row                   row
	echoIncarnation       uint64
	echoTime              time.Duration
}

func appendDuration(data []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(data, uint64(min(max(duration, 0), maxEncodedDuration)/time.Microsecond))
}

func appendShare(data []byte, share float64) []byte {
	if !(share > 0) { // also true for NaN
		share = 0
	}
	return binary.AppendUvarint(data, uint64(math.Round(min(share, 1)*shareScale)))
}

func readBounded(reader *wire.Reader, limit uint64) uint64 {
	value := reader.Uvarint()
	if value > limit {
		reader.Fail("value out of range")
		return 0
	}
	return value
}

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(readBounded(reader, uint64(maxEncodedDuration/time.Microsecond))) * time.Microsecond
}

func readShare(reader *wire.Reader) float64 {
	return float64(readBounded(reader, shareScale)) / shareScale
}

// appendProbeBody appends every part of p but the echo.
func appendProbeBody(data []byte, p *probe) []byte {
	data = binary.LittleEndian.AppendUint64(append(data, probeVersion), p.incarnation)
	data = binary.AppendUvarint(data, p.sequence)
	data = binary.AppendVarint(data, int64(p.sentAt))
	data = append(binary.AppendUvarint(data, p.handoff.Term), p.handoff.RepeatCount, p.handoff.FaultKinds)
	data = appendDuration(data, p.handoff.Time)
	data = appendReport(data, &p.row.report)
	data = appendDuration(data, p.row.disk.PendingAge)
	data = appendDuration(data, p.row.disk.PeakSync)
	data = appendDuration(data, p.row.disk.MeanSync)
	data = appendShare(data, p.row.slowShare)

	healthStatus := &p.row.healthStatus
	data = binary.AppendUvarint(append(data, byte(healthStatus.Code)), uint64(healthStatus.conditions))
	data = appendDuration(data, healthStatus.Duration)
	data = binary.LittleEndian.AppendUint64(data, math.Float64bits(healthStatus.Value))
	data = binary.LittleEndian.AppendUint64(data, math.Float64bits(healthStatus.Threshold))

	data = binary.AppendUvarint(data, uint64(len(p.row.links)))
	for i := range p.row.links {
		l := &p.row.links[i]
		data = wire.AppendBool(binary.LittleEndian.AppendUint64(data, l.peerID), l.isUnresponsive)
		for _, count := range l.loss {
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(count.lost)), uint64(count.expected))
		}
		data = appendDuration(appendDuration(data, l.roundTrip), l.unacknowledgedAge)
	}
	return data
}

func appendProbeEcho(data []byte, incarnation uint64, echoTime time.Duration) []byte {
	return binary.AppendVarint(binary.LittleEndian.AppendUint64(data, incarnation), int64(echoTime))
}

// appendProbeTrailer appends the optional parts of report, which follow the echo.
func appendProbeTrailer(data []byte, report *Report) []byte {
	data = appendClientReport(data, report.Clients)
	if gap := report.HistoryGap; report.Clients.IsKnown && (gap != (HistoryGap{}) || report.AcceptsDeadlines) {
		data = binary.AppendVarint(binary.AppendVarint(data, gap.First), gap.Last)
		if report.AcceptsDeadlines {
			data = appendFeatures(data, report)
		}
	}
	return data
}

// appendFeatures omits the optional fields after the last one that is not zero.
func appendFeatures(data []byte, report *Report) []byte {
	needsStandby := report.StandbyID != 0 || report.StealDelay > 0
	needsLargeProposal := report.HasLargeProposal || needsStandby
	data = wire.AppendBool(data, true)
	if report.ClaimsMaintenance || needsLargeProposal {
		data = wire.AppendBool(data, report.ClaimsMaintenance)
	}
	if needsLargeProposal {
		data = wire.AppendBool(data, report.HasLargeProposal)
	}
	if needsStandby {
		data = binary.LittleEndian.AppendUint64(data, report.StandbyID)
	}
	if report.StealDelay > 0 {
		data = appendDuration(data, report.StealDelay)
	}
	return data
}

func appendClientReport(data []byte, clients ClientReport) []byte {
	if !clients.IsKnown {
		return data
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(clients.ConnectionCount)), uint64(clients.StreamCount))
	return appendDuration(appendShare(data, clients.SlowShare), clients.RoundTrip)
}

func appendReport(data []byte, report *Report) []byte {
	data = binary.AppendUvarint(data, report.Term)
	data = binary.LittleEndian.AppendUint64(data, report.LeaderID)
	data = binary.AppendUvarint(data, report.AppliedIndex)
	data = binary.AppendUvarint(data, report.DurableIndex)
	data = binary.AppendVarint(data, report.Revision)
	data = append(appendShare(data, report.BufferFill), report.Mode)
	for _, flag := range [...]bool{report.IsServing, report.IsPromoted, report.HasCompleteHistory, report.RequestsDrain, report.IsDiskFull, report.IsCPUCongested} {
		data = wire.AppendBool(data, flag)
	}
	data = binary.AppendUvarint(append(data, report.CatchUp.Phase), report.CatchUp.TransferredBytes)
	data = binary.AppendUvarint(data, report.CatchUp.RemainingBytes)
	return binary.AppendUvarint(data, report.CatchUp.BytesPerSecond)
}

func readReport(reader *wire.Reader) Report {
	return Report{
		Term: reader.Uvarint(), LeaderID: reader.Uint64(),
		AppliedIndex: reader.Uvarint(), DurableIndex: reader.Uvarint(), Revision: reader.Varint(),
		BufferFill: readShare(reader), Mode: reader.Byte(),
		IsServing: reader.Bool(), IsPromoted: reader.Bool(), HasCompleteHistory: reader.Bool(),
		RequestsDrain: reader.Bool(), IsDiskFull: reader.Bool(), IsCPUCongested: reader.Bool(),
		CatchUp: CatchUp{reader.Byte(), reader.Uvarint(), reader.Uvarint(), reader.Uvarint()},
	}
}

// decodeProbe overwrites p and reuses the storage of its links.
func decodeProbe(data []byte, p *probe) error {
	reader := wire.NewReader(data)
	if reader.Byte() != probeVersion {
		reader.Fail("unsupported probe version")
	}
	p.incarnation, p.sequence, p.sentAt = reader.Uint64(), reader.Uvarint(), time.Duration(reader.Varint())
	p.handoff = HandoffRecord{reader.Uvarint(), reader.Byte(), reader.Byte(), readDuration(reader)}
	p.row.report = readReport(reader)
	p.row.disk = Disk{readDuration(reader), readDuration(reader), readDuration(reader)}
	p.row.slowShare = readShare(reader)
	p.row.healthStatus = HealthStatus{
		Code:       Code(readBounded(reader, uint64(codeCount-1))),
		conditions: uint32(readBounded(reader, 1<<codeCount-1)),
		Duration:   readDuration(reader),
		Value:      math.Float64frombits(reader.Uint64()),
		Threshold:  math.Float64frombits(reader.Uint64()),
	}
	if sum := p.row.healthStatus.Value + p.row.healthStatus.Threshold; math.IsNaN(sum) || math.IsInf(sum, 0) {
		reader.Fail("verdict is not finite")
	}
	p.row.links = p.row.links[:0]
	for range readBounded(reader, maxProbeLinks) {
		l := link{peerID: reader.Uint64(), isUnresponsive: reader.Bool()}
		for window := range l.loss {
			l.loss[window] = lossCount{int(readBounded(reader, longWindowProbes)), int(readBounded(reader, longWindowProbes))}
		}
		l.roundTrip, l.unacknowledgedAge = readDuration(reader), readDuration(reader)
		p.row.links = append(p.row.links, l)
	}
	p.echoIncarnation, p.echoTime = reader.Uint64(), time.Duration(reader.Varint())
	if reader.Remaining() > 0 {
		p.row.report.Clients = ClientReport{
			true, int(readBounded(reader, math.MaxInt32)), int(readBounded(reader, math.MaxInt32)), readShare(reader), readDuration(reader),
		}
	}
	if reader.Remaining() > 0 {
		p.row.report.HistoryGap = HistoryGap{reader.Varint(), reader.Varint()}
	}
	p.row.report.AcceptsDeadlines = reader.Remaining() > 0 && reader.Bool()
	p.row.report.ClaimsMaintenance = p.row.report.AcceptsDeadlines && reader.Remaining() > 0 && reader.Bool()
	p.row.report.HasLargeProposal = p.row.report.AcceptsDeadlines && reader.Remaining() > 0 && reader.Bool()
	if p.row.report.AcceptsDeadlines && reader.Remaining() > 0 {
		p.row.report.StandbyID = reader.Uint64()
	}
	if p.row.report.AcceptsDeadlines && reader.Remaining() > 0 {
		p.row.report.StealDelay = readDuration(reader)
	}
	return reader.Err()
}
