package mvcc

// DigestPolicy says which compares of a lost value its CRC32C decides.
type DigestPolicy uint8

const (
	// DigestUnused decides none, as release 0.2.0 does.
	DigestUnused DigestPolicy = iota
	// DigestProvesInequality decides only that an operand with another digest differs, which is always right.
	DigestProvesInequality
	// DigestAssumesEquality also takes an operand with the same digest for equal, which is wrong for a collision.
	DigestAssumesEquality
)
