package doctor

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"time"
)

// grace is how long a trial that was cut short has to remove its directory.
const grace = 3 * time.Second

// A MountReport says how some real work went on a mounted folder.
type MountReport struct {
	Checks []Check `json:"checks"`
	// Left is the trial's directory, unless that is known to be gone.
	Left    string `json:"left,omitempty"`
	Healthy bool   `json:"healthy"`
}

// A Check is one kind of work.
type Check struct {
	Name    string `json:"name"`
	Failure string `json:"failure,omitempty"`
}

// Stored reads a file as the device has it, by its path from the directory that is tried.
type Stored func(name string) ([]byte, error)

// TryMount works in a new directory inside dir, and removes it. dir ends with a separator, and find fails
// if it is in no mount. If ctx ends while the mount does not answer, one goroutine stays in that call.
func TryMount(ctx context.Context, dir string, find func(dir string) (Stored, error)) *MountReport {
	r := &MountReport{Healthy: true}
	t := &trial{name: "lockbox-doctor-" + strings.ToLower(rand.Text()[:12])}
	if !r.run(ctx, "Find the folder", func() (err error) { t.stored, err = find(dir); return err }) {
		return r
	}
	own := dir + t.name
	if !r.run(ctx, "Make a directory to work in", func() error { return os.Mkdir(own, 0o755) }) {
		return r
	}
	r.Left = own
	for _, c := range checks {
		r.run(ctx, c.name, func() error { return t.in(own, c.try) })
		if ctx.Err() != nil {
			r.Healthy = false
			break
		}
	}
	late, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(grace, cancel) })()
	if r.run(late, "Remove that directory", func() error { return os.RemoveAll(own) }) {
		r.Left = ""
	}
	return r
}

// run adds a check, and reports whether it passed.
func (r *MountReport) run(ctx context.Context, name string, try func() error) bool {
	done := make(chan error, 1)
	go func() { done <- try() }()
	var err error
	select {
	case err = <-done:
	case <-ctx.Done():
		err = errors.New("it had not finished when the trial ended")
	}
	c := Check{Name: name}
	if err != nil {
		c.Failure, r.Healthy = strings.ReplaceAll(err.Error(), "\n", ": "), false
	}
	r.Checks = append(r.Checks, c)
	return err == nil
}
