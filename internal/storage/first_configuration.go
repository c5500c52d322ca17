package storage

import "steadykv.example/steadykv/internal/consensus/raft"

// firstConfigurationName holds the argument of WriteFirstConfiguration. Releases before 0.4.0 ignore it.
const firstConfigurationName = "first-configuration"

// ReadFirstConfiguration returns the argument of WriteFirstConfiguration, or nil if there was none.
func (s *Storage) ReadFirstConfiguration() (*raft.Configuration, error) {
	payload, err := s.directory.readSmallFile(firstConfigurationName)
	if payload == nil {
		return nil, err
	}
	return raft.DecodeConfiguration(payload)
}

// WriteFirstConfiguration durably records the oldest membership that this member's peers know.
func (s *Storage) WriteFirstConfiguration(configuration *raft.Configuration) error {
	return s.directory.writeSmallFile(firstConfigurationName, raft.AppendConfiguration(nil, configuration))
}
