package admission

import (
	"testing"
	"testing/fstest"
)

const machineBytes = 8 << 20

func newSystemFiles(cgroups string) fstest.MapFS {
	return fstest.MapFS{
		"proc/meminfo":                                           {Data: []byte("MemTotal:       8192 kB\nMemFree: 1 kB\n")},
		"proc/self/cgroup":                                       {Data: []byte(cgroups)},
		"sys/fs/cgroup/slice/memory.max":                         {Data: []byte("3000\n")},
		"sys/fs/cgroup/slice/free/memory.max":                    {Data: []byte("max\n")},
		"sys/fs/cgroup/slice/low/memory.high":                    {Data: []byte("2000\n")},
		"sys/fs/cgroup/memory/pod/memory.stat":                   {Data: []byte("cache 0\nhierarchical_memory_limit 500\ntotal_cache 0\n")},
		"sys/fs/cgroup/hugetlb,memory/pod/memory.limit_in_bytes": {Data: []byte("700\n")},
		"sys/fs/cgroup/memory/memory.limit_in_bytes":             {Data: []byte("1000\n")},
	}
}

func TestReadMemoryLimit(t *testing.T) {
	for cgroups, expected := range map[string]uint64{
		"0::/\n": machineBytes, "0::/slice/free\n": 3000, "0::/slice/low\n": 2000,
		"1:cpu:/slice\n": machineBytes, "4:memory:/outside/the/container\n0::/\n": 1000, "4:memory:/pod\n": 500,
		"4:hugetlb,memory:/pod\n": 700,
	} {
		if limit := ReadMemoryLimit(newSystemFiles(cgroups)); limit != expected {
			t.Errorf("cgroups=%q: limit=%d, expected %d", cgroups, limit, expected)
		}
	}
	if limit := ReadMemoryLimit(fstest.MapFS{}); limit != defaultMemoryBytes {
		t.Errorf("limit=%d without /proc, expected defaultMemoryBytes", limit)
	}
}

func FuzzReadMemoryLimit(f *testing.F) {
	f.Add("4:memory:/a\n0::/../slice\n")
	f.Fuzz(func(t *testing.T, cgroups string) {
		if limit := ReadMemoryLimit(newSystemFiles(cgroups)); limit == 0 || limit > machineBytes {
			t.Errorf("limit=%d, expected 1 to %d", limit, machineBytes)
		}
	})
}
