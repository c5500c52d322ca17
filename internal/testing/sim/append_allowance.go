package sim

// GetAppendAllowance implements replica.Log.
func (p *process) GetAppendAllowance() int64 {
	allowanceBytes := p.storage.GetAppendAllowance()
	if allowanceBytes <= 0 {
		p.count("appends wait for maintenance")
		p.maintenance.wake()
	}
	return allowanceBytes
}
