package state

import (
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wire"
)

// DiskShortage is the cause of a NOSPACE alarm that more disk space would have prevented. It is replicated
// because the member must know it after a restart, and its own disk is full. The zero value is none.
type DiskShortage struct {
	// AlarmMemberID is the Alarm.MemberID of the alarm.
	AlarmMemberID uint64
	// FullMemberID would not have raised it with a capacity of RequiredBytes.
	FullMemberID  uint64
	RequiredBytes int64
}

// GetAlarm returns the alarm that s has caused.
func (s DiskShortage) GetAlarm() Alarm {
	return Alarm{MemberID: s.AlarmMemberID, Type: pb.AlarmType_NOSPACE}
}

// NewDiskShortageCommand raises the alarm of shortage, and records shortage until that is cleared. It requires cluster version 4.
func NewDiskShortageCommand(shortage DiskShortage) Command {
	return appendDiskShortage([]byte{kindDiskShortage}, shortage)
}

// GetDiskShortage returns the argument of the last NewDiskShortageCommand, unless its alarm was cleared since.
func (m *Machine) GetDiskShortage() DiskShortage { return *m.diskShortage.Load() }

func (m *Machine) recordDiskShortage(shortage DiskShortage) {
	m.setAlarm(shortage.GetAlarm(), true)
	m.diskShortage.Store(&shortage)
}

// appendDiskShortage appends:
//
//	alarm member ID 8 bytes | full member ID 8 bytes | required bytes varint
func appendDiskShortage(destination []byte, shortage DiskShortage) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, shortage.AlarmMemberID)
	return binary.AppendVarint(binary.LittleEndian.AppendUint64(destination, shortage.FullMemberID), shortage.RequiredBytes)
}

func readDiskShortage(reader *wire.Reader) DiskShortage {
	return DiskShortage{AlarmMemberID: reader.Uint64(), FullMemberID: reader.Uint64(), RequiredBytes: reader.Varint()}
}
