// Package runner does background jobs in real time. A job has a goroutine only while it
// runs, so an idle device has none.
package runner

import (
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

// A Worker has jobs, which are numbered from zero. Each may run alongside the others, but
// not alongside itself.
type Worker[Job any] interface {
	// Do does a job, and returns when to do it again unasked, or the zero time.
	Do(Job) time.Time
	// Pause returns the rest between two runs of a job that would be back to back. It must not block.
	Pause(Job) time.Duration
	Now() time.Time
}

// A Runner is safe for concurrent use.
type Runner[Job ~uint8] struct {
	mu      sync.Mutex
	worker  Worker[Job] // nil before Start and after Stop
	jobs    []state
	running sync.WaitGroup
}

type state struct {
	due, running bool
	timer        *time.Timer
}

// New returns a Runner of so many jobs. Its Wake may be called before Start.
func New[Job ~uint8](count Job) *Runner[Job] { return &Runner[Job]{jobs: make([]state, count)} }

// Start begins doing w's jobs.
func (u *Runner[Job]) Start(w Worker[Job]) {
	u.mu.Lock()
	u.worker = w
	u.mu.Unlock()
	for job := range u.jobs {
		u.Wake(Job(job))
	}
}

// Wake has a job done soon, and again if it is running now.
func (u *Runner[Job]) Wake(job Job) {
	u.mu.Lock()
	defer u.mu.Unlock()
	j := &u.jobs[job]
	j.due = true
	if u.worker != nil && !j.running {
		j.running = true
		u.running.Go(func() { u.run(job) })
	}
}

func (u *Runner[Job]) run(job Job) {
	pace.GrowStack()
	u.mu.Lock()
	defer u.mu.Unlock()
	j := &u.jobs[job]
	for j.due && u.worker != nil {
		j.due = false
		w := u.worker
		u.mu.Unlock()
		again := w.Do(job)
		u.mu.Lock()
		if pause := w.Pause(job); j.due && pause > 0 {
			u.mu.Unlock()
			time.Sleep(pause)
			u.mu.Lock()
		}
		if j.timer != nil {
			j.timer.Stop()
		}
		if !again.IsZero() {
			j.timer = time.AfterFunc(again.Sub(w.Now()), func() { u.Wake(job) })
		}
	}
	j.running = false
}

// Stop waits for the jobs that are running, and starts no more.
func (u *Runner[Job]) Stop() {
	u.mu.Lock()
	u.worker = nil
	u.mu.Unlock()
	u.running.Wait()
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, j := range u.jobs {
		if j.timer != nil {
			j.timer.Stop()
		}
	}
}
