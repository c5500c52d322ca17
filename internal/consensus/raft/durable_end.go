package raft

// GetDurableWriteEnd returns Status.WriteEnd without the entries that are only in memory, which a stop can discard.
func (c *Core) GetDurableWriteEnd() LogEnd {
	end := c.stall.getWriteEnd()
	if index := c.log.disk.durableIndex; index < end.Index {
		return LogEnd{index, c.log.getTerm(index)}
	}
	return end
}
