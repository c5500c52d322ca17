package payload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
)

// corpusBlockBytes is the unit of parallel generation. Each block has its own seed.
const corpusBlockBytes = 1 << 20

func buildCorpus(length int, isRandom bool) []byte {
	corpus := make([]byte, length)
	var group sync.WaitGroup
	var blockIndex byte
	for block := range slices.Chunk(corpus, corpusBlockBytes) {
		stream := rand.NewChaCha8([32]byte{blockIndex})
		blockIndex++
		group.Go(func() {
			if isRandom {
				_, _ = stream.Read(block) // ChaCha8.Read never fails.
				return
			}
			writer := textWriter{random: rand.New(stream), text: make([]byte, 0, 2*len(block))}
			for len(writer.text) < len(block) {
				writer.writeRecord()
			}
			copy(block, writer.text)
		})
	}
	group.Wait()
	return corpus
}

// textWriter produces JSON records like those in a container platform's
// objects: repeated field names around identifiers, digests and timestamps.
type textWriter struct {
	random *rand.Rand
	text   []byte
}

// In a template, '@' expands to a word, '#' to a number below 100 and '%' to
// eight hexadecimal digits. The mix gives a 4 KB value about the zstd ratio of
// Kubernetes Pod and Node objects (2.4 to 2.9).
var recordTemplates = [...]string{
	`{"type":"@Ready","status":"True","lastTransitionTime":"2026-#-#T#:#:#Z","reason":"@","message":"@ @ is @"},`,
	`{"name":"@-@","image":"registry.example/@/@:v#.#","imageID":"sha256:%%%%%%%%","restartCount":#,"ready":true},`,
	`{"name":"@_@","valueFrom":{"secretKeyRef":{"name":"@-%","key":"@"}}},`,
	`{"resources":{"limits":{"cpu":"#0m","memory":"#Mi"},"requests":{"cpu":"#m","memory":"#Mi"}}},`,
	`{"name":"@-%","mountPath":"/var/run/@/@","readOnly":true},`,
	`{"kind":"ReplicaSet","name":"@-@-%","uid":"%-%-%%","podIP":"10.#.#.#"},`,
}

var words = [...]string{
	"account", "agent", "api", "audit", "backend", "batch", "billing", "cache", "canary", "catalog", "checkout",
	"config", "controller", "database", "edge", "events", "exporter", "frontend", "gateway", "identity", "index",
	"ingress", "inventory", "ledger", "logging", "metrics", "network", "operator", "orders", "payment", "proxy",
	"queue", "render", "router", "runtime", "search", "session", "sidecar", "storage", "token", "volume", "worker",
}

func (w *textWriter) writeRecord() {
	for _, symbol := range []byte(recordTemplates[w.random.IntN(len(recordTemplates))]) {
		switch symbol {
		case '@':
			w.text = append(w.text, words[w.random.IntN(len(words))]...)
		case '#':
			w.text = strconv.AppendUint(w.text, w.random.Uint64N(100), 10)
		case '%':
			w.text = strconv.AppendUint(w.text, uint64(w.random.Uint32()|1<<28), 16)
		default:
			w.text = append(w.text, symbol)
		}
	}
}
