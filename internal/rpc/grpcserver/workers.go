package grpcserver

import "sync"

// maxIdleWorkers goroutines keep their grown stacks between jobs.
const maxIdleWorkers = 1024

// job is the work of one goroutine. It may block.
type job interface{ run() }

// workerPool runs each job on a goroutine of its own, so no job waits for another.
type workerPool struct {
	mutex sync.Mutex
	// idle is a stack, so that few goroutines do the work and their stacks stay in the cache.
	idle      []chan job
	isStopped bool
}

// start does not block.
func (p *workerPool) start(next job) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(next)
		return
	}
	jobs := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	jobs <- next
}

func (p *workerPool) runWorker(next job) {
	for jobs := make(chan job, 1); next != nil; next = <-jobs {
		next.run()
		if !p.addIdleWorker(jobs) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(jobs chan job) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, jobs)
	return true
}

// stop ends the idle workers. Later jobs still run.
func (p *workerPool) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, jobs := range p.idle {
		close(jobs)
	}
	p.idle, p.isStopped = nil, true
}
