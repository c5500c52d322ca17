package mvcc

// stackChunkIDs bounds the memory that one push allocates or copies.
const stackChunkIDs = 1 << 14

// idStack is a stack in chunks. A trim pushes millions of IDs under the store's lock, for which one slice would be copied as it grows.
type idStack struct {
	// top follows the chunks of full, each of which has stackChunkIDs.
	top  []uint32
	full [][]uint32
}

func (s *idStack) isEmpty() bool { return len(s.top) == 0 && len(s.full) == 0 }

func (s *idStack) push(id uint32) {
	if len(s.top) == stackChunkIDs {
		s.full, s.top = append(s.full, s.top), make([]uint32, 0, stackChunkIDs)
	}
	s.top = append(s.top, id)
}

func (s *idStack) pop() uint32 {
	if len(s.top) == 0 {
		last := len(s.full) - 1
		s.top, s.full[last], s.full = s.full[last], nil, s.full[:last]
	}
	return pop(&s.top)
}

// peek returns up to count of the next IDs.
func (s *idStack) peek(count int) []uint32 { return s.top[max(len(s.top)-count, 0):] }
