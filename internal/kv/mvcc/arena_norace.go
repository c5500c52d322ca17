//go:build !race

package mvcc

func (a *arena) annotateAtomicStore() {}

func (a *arena) annotateAtomicLoad() {}
