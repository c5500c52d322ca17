package grpcserver

import (
	"sync"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/processors"
)

const (
	// maxIdleWorkers goroutines keep their grown stacks between jobs.
	maxIdleWorkers = 1024
	// jobsPerWake bounds the wake-ups in sequence for which a job waits, if all jobs before it block.
	jobsPerWake = 16
)

// job is the work of one goroutine. It may block.
type job interface{ run() }

// workerPool runs jobs in the order of their arrival. A worker that finishes one takes the next, so a burst
// of short jobs shares a goroutine and a processor. See journal/write-cpu.md.
//
// Invariant: for each jobsPerWake queued jobs, or part of that, one worker is runnable and has yet to take a job.
// So no job waits for the end of another.
type workerPool struct {
	mutex sync.Mutex
	// queue has at most one job for each connection, two for each session and one for each other call.
	queue pool.Queue[job]
	// wakingCount is the number of those runnable workers.
	wakingCount int
	// idle is a stack, so that few goroutines do the work and their stacks stay in the cache.
	idle      []chan struct{}
	isStopped bool
}

// start does not block.
func (p *workerPool) start(next job) {
	p.mutex.Lock()
	p.queue.Push(next)
	jobCount := p.queue.Len()
	p.unlockAndWake()
	processors.RecordBacklog(jobCount)
}

// unlockAndWake restores the invariant after one change of queue or wakingCount.
func (p *workerPool) unlockAndWake() {
	if p.queue.Len() <= p.wakingCount*jobsPerWake {
		p.mutex.Unlock()
		return
	}
	p.wakingCount++
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker()
		return
	}
	wake := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	wake <- struct{}{}
}

func (p *workerPool) runWorker() {
	wake := make(chan struct{}, 1)
	for isWoken := true; isWoken; _, isWoken = <-wake {
		p.mutex.Lock()
		p.wakingCount--
		for p.queue.Len() > 0 {
			next := p.queue.Items()[0]
			p.queue.DropFirst(1)
			p.unlockAndWake()
			next.run()
			p.mutex.Lock()
		}
		if p.isStopped || len(p.idle) == maxIdleWorkers {
			close(wake)
		} else {
			p.idle = append(p.idle, wake)
		}
		p.mutex.Unlock()
	}
}

// stop ends the idle workers. Later jobs still run.
func (p *workerPool) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, wake := range p.idle {
		close(wake)
	}
	p.idle, p.isStopped = nil, true
}

type functionJob func()

func (j functionJob) run() { j() }

// RunAfterStartedCalls runs work on another goroutine, once the handlers of all input so far have begun.
func (s *Server) RunAfterStartedCalls(work func()) { s.workers.start(functionJob(work)) }
