package storage

const (
	// lineageName holds the argument of WriteLineage. Releases before 0.5.0 ignore it.
	lineageName = "lineage"
	// conflictName holds the reason of MarkConflict, until an operator deletes it.
	conflictName = "conflict"
)

// ReadLineage returns the argument of the last WriteLineage, or nil if there was none.
func (s *Storage) ReadLineage() ([]byte, error) { return s.directory.readSmallFile(lineageName) }

// WriteLineage durably records how this directory's cluster relates to others. Calls must not overlap.
func (s *Storage) WriteLineage(lineage []byte) error {
	return s.directory.writeSmallFile(lineageName, lineage)
}

// WriteLineage is Storage.WriteLineage for the fill function of Finish.
func (c *Creation) WriteLineage(lineage []byte) error { return c.storage.WriteLineage(lineage) }

// MarkConflict durably records that the member must not run, because of another cluster. It changes no other file.
func (s *Storage) MarkConflict(reason string) error {
	return s.directory.writeSmallFile(conflictName, []byte(reason))
}

// ReadConflict returns the reason of MarkConflict, or "" if GetConflictPath does not exist.
func (s *Storage) ReadConflict() (string, error) { return s.directory.readReason(conflictName) }

// GetConflictPath returns the file that MarkConflict writes.
func (s *Storage) GetConflictPath() string { return s.GetFilePath(conflictName) }
