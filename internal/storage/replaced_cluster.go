package storage

import (
	"encoding/binary"

	"steadykv/internal/wire"
)

// replacedClusterName holds the argument of WriteReplacedCluster. Releases before 0.4.0 ignore it.
const replacedClusterName = "replaced-cluster"

// ReadReplacedCluster returns the argument of WriteReplacedCluster, or 0 if there was none.
func (s *Storage) ReadReplacedCluster() (uint64, error) {
	payload, err := s.directory.readSmallFile(replacedClusterName)
	if payload == nil {
		return 0, err
	}
	reader := wire.NewReader(payload)
	return reader.Uint64(), reader.Finish()
}

// WriteReplacedCluster durably records the ID of the cluster that this directory's restored cluster has replaced.
func (s *Storage) WriteReplacedCluster(clusterID uint64) error {
	return s.directory.writeSmallFile(replacedClusterName, binary.LittleEndian.AppendUint64(nil, clusterID))
}
