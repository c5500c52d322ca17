package hugeheap

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// regionsPerQuery bounds the time for which mincore holds the kernel's lock of the mappings.
const regionsPerQuery = 32

// heapMarker makes an allocation of findHeap escape to the heap.
var heapMarker *int64

func needsRequests() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	size, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
	return bytes.Contains(mode, []byte("[madvise]")) && string(size) == "2097152\n"
}

// findHeap returns the mapping that contains heapMarker. The runtime extends one mapping while its addresses are free.
func findHeap() (*procfs.ProcMap, error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, errors.Join(errors.ErrUnsupported, err)
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return nil, err
	}
	heapMarker = new(int64)
	address := uintptr(unsafe.Pointer(heapMarker))
	index := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool { return m.StartAddr <= address && address < m.EndAddr })
	if index < 0 {
		return nil, errors.ErrUnsupported
	}
	return mappings[index], nil
}

// listDenseRegions returns the regions of the heap that have minResidentShare.
func listDenseRegions() (regions []region, err error) {
	heap, err := findHeap()
	if err != nil {
		return nil, err
	}
	pagesPerRegion := regionBytes / os.Getpagesize()
	pageStates := make([]byte, regionsPerQuery*pagesPerRegion)
	for address := (heap.StartAddr + regionBytes - 1) &^ (regionBytes - 1); address+regionBytes <= heap.EndAddr; {
		regionCount := min((heap.EndAddr-address)/regionBytes, regionsPerQuery)
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, regionCount*regionBytes, uintptr(unsafe.Pointer(&pageStates[0]))); errno != 0 {
			return nil, errno
		}
		for states := range slices.Chunk(pageStates[:int(regionCount)*pagesPerRegion], pagesPerRegion) {
			if share := float64(bytes.Count(states, []byte{1})) / float64(pagesPerRegion); share >= minResidentShare {
				regions = append(regions, region{address, share})
			}
			address += regionBytes
		}
	}
	return regions, nil
}

// collapseRegion changes no byte of memory.
func collapseRegion(address uintptr) error {
	switch _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, regionBytes, unix.MADV_COLLAPSE); errno {
	case 0, unix.EAGAIN: // A page was in use by the kernel, and the region stays as it is.
		return nil
	case unix.EINVAL, unix.EPERM: // The kernel is older than 6.1, or the process may not have huge pages.
		return errors.ErrUnsupported
	default:
		return errno
	}
}
