package storage

import "steadykv.example/steadykv/internal/storage/wal"

// GetValueLog returns the log that holds the machine's values. The caller may only read values from it.
func (s *Storage) GetValueLog() *wal.Log { return s.log }
