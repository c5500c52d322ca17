package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wire"
)

// Alarm is a condition that one member raised for the whole cluster. Under
// NOSPACE, most puts and lease grants fail; see FitsReserve. Under CORRUPT, every client write fails.
type Alarm struct {
	MemberID uint64
	Type     pb.AlarmType
}

func compareAlarms(left, right Alarm) int {
	return cmp.Or(cmp.Compare(left.Type, right.Type), cmp.Compare(left.MemberID, right.MemberID))
}

// Alarms returns the active alarms, sorted by type and member. The caller must
// not modify the result.
func (m *Machine) Alarms() []Alarm { return *m.alarms.Load() }

// HasAlarm reports whether any member has an active alarm of alarmType.
func (m *Machine) HasAlarm(alarmType pb.AlarmType) bool {
	return slices.ContainsFunc(m.Alarms(), func(alarm Alarm) bool { return alarm.Type == alarmType })
}

// setAlarm returns the alarms for the response: alarm, unless its type is
// unknown or it was to be cleared and was not active.
func (m *Machine) setAlarm(alarm Alarm, isActive bool) []Alarm {
	alarms := slices.Clone(m.Alarms())
	index, wasActive := slices.BinarySearchFunc(alarms, alarm, compareAlarms)
	switch {
	case alarm.Type != pb.AlarmType_NOSPACE && alarm.Type != pb.AlarmType_CORRUPT, !isActive && !wasActive:
		return nil
	case !isActive:
		alarms = slices.Delete(alarms, index, index+1)
	case !wasActive:
		alarms = slices.Insert(alarms, index, alarm)
	}
	if !isActive && alarm == m.GetDiskShortage().GetAlarm() {
		m.diskShortage.Store(&DiskShortage{})
	}
	m.alarms.Store(&alarms)
	return []Alarm{alarm}
}

// ParseDisarm reports whether c clears an alarm, and which.
func (c Command) ParseDisarm() (alarm Alarm, isDisarm bool) {
	kind, payload := c.splitKind()
	if kind != kindAlarm {
		return Alarm{}, false
	}
	reader := wire.NewReader(payload)
	isActive := reader.Bool()
	return readAlarm(reader), !isActive
}

func appendAlarm(destination []byte, alarm Alarm) []byte {
	return binary.AppendVarint(binary.LittleEndian.AppendUint64(destination, alarm.MemberID), int64(alarm.Type))
}

func readAlarm(reader *wire.Reader) Alarm {
	return Alarm{MemberID: reader.Uint64(), Type: pb.AlarmType(reader.Varint())}
}
