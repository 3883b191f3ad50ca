package replica

import (
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

// Runner does a replica's jobs in real time. A job has a goroutine only while
// it runs, so an idle device has none.
type Runner struct {
	mu      sync.Mutex
	replica *Replica // nil before Start and after Stop
	jobs    [JobCount]struct {
		due, running bool
		timer        *time.Timer
	}
	running sync.WaitGroup
}

// NewRunner returns a Runner whose Wake can be put in a Config.
func NewRunner() *Runner { return new(Runner) }

// Start begins doing r's jobs.
func (u *Runner) Start(r *Replica) {
	u.mu.Lock()
	u.replica = r
	u.mu.Unlock()
	for job := range JobCount {
		u.Wake(job)
	}
}

// Wake has a job done soon, and again if it is running now.
func (u *Runner) Wake(job Job) {
	u.mu.Lock()
	defer u.mu.Unlock()
	j := &u.jobs[job]
	j.due = true
	if u.replica != nil && !j.running {
		j.running = true
		u.running.Go(func() { u.run(job) })
	}
}

func (u *Runner) run(job Job) {
	pace.GrowStack()
	u.mu.Lock()
	defer u.mu.Unlock()
	j := &u.jobs[job]
	for j.due && u.replica != nil {
		j.due = false
		r := u.replica
		u.mu.Unlock()
		again := r.Do(job)
		if u.mu.Lock(); job == CommitBulk && j.due && r.committer.streaming.Load() {
			u.mu.Unlock()
			time.Sleep(r.stride.pause(r.Now()))
			u.mu.Lock()
		}
		if j.timer != nil {
			j.timer.Stop()
		}
		if !again.IsZero() {
			j.timer = time.AfterFunc(again.Sub(r.Now()), func() { u.Wake(job) })
		}
	}
	j.running = false
}

// Stop waits for the jobs that are running, and starts no more.
func (u *Runner) Stop() {
	u.mu.Lock()
	u.replica = nil
	u.mu.Unlock()
	u.running.Wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	for job := range u.jobs {
		if timer := u.jobs[job].timer; timer != nil {
			timer.Stop()
		}
	}
}
