//go:build !linux

package hugeheap

import "errors"

func needsRequests() bool { return false }

func listDenseRegions() ([]region, error) { return nil, errors.ErrUnsupported }

func collapseRegion(uintptr) error { return errors.ErrUnsupported }
