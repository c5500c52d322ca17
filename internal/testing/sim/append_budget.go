package sim

// GetAppendBudget implements replica.Log.
func (p *process) GetAppendBudget() int64 {
	budgetBytes := p.storage.GetAppendBudget()
	if budgetBytes <= 0 {
		p.count("appends wait for maintenance")
		p.maintenance.wake()
	}
	return budgetBytes
}
