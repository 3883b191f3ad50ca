package pace

import "time"

// A Window runs jobs side by side that mostly wait for a network. It allows one more at once for every two that end
// promptly, and one fewer for each that does not. One goroutine may use it.
type Window struct {
	Least, Most int
	Prompt      time.Duration

	running, halves int // of a job, beyond Least
	took            chan time.Duration
}

// Go waits for room, and starts a job.
func (w *Window) Go(job func()) {
	if w.took == nil {
		w.took = make(chan time.Duration, w.Most)
	}
	for w.running >= w.Least+w.halves/2 {
		w.awaitOne()
	}
	w.running++
	go func(began time.Time) {
		job()
		w.took <- time.Since(began)
	}(time.Now())
}

// Wait returns once all jobs have ended.
func (w *Window) Wait() {
	for w.running > 0 {
		w.awaitOne()
	}
}

func (w *Window) awaitOne() {
	if <-w.took <= w.Prompt {
		w.halves = min(w.halves+1, 2*(w.Most-w.Least))
	} else {
		w.halves = max(w.halves-2, 0)
	}
	w.running--
}
