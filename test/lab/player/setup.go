package player

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// setUp makes a founder as its user would: the first founds the circle and
// copies the files in, and the others join it. It returns at time 0 at most.
func (l *life) setUp() error {
	if l.setupTurn != nil {
		if !l.setupTurn.await(l.ctx) {
			return l.ctx.Err()
		}
		defer l.setupTurn.end()
	}
	if l.From != "" {
		return l.resume()
	}
	enter := l.found
	if l.slot > 0 {
		enter = l.joinFounder
	}
	if err := enter(); err != nil {
		return err
	}
	r, err := l.device(l.ctx)
	if err != nil {
		return err
	}
	if l.slot == 0 {
		if err := l.until(r, false); err != nil {
			return err
		}
		l.await("is copying files in")
		if err := l.takeTurn(l.ctx, func() error { return l.seed(r) }); err != nil {
			return err
		}
	}
	if err := l.until(r, true); err != nil {
		return err
	}
	l.recordLog(r.Log())
	if slices.ContainsFunc(l.circle.Faults, func(f plan.Fault) bool { return f.On == l.slot && f.Disk == plan.Old }) {
		defer l.disk.Freeze()()
		err = stage.BackUp(l.dir)
	}
	l.waiting.Store(nil)
	if l.circle.Dormant(l.slot) {
		return l.shelve()
	}
	return err
}

// resume is setUp for a founder whose home has been copied from an earlier setup. A dormant one stays shut down.
func (l *life) resume() error {
	defer l.waiting.Store(nil)
	if l.circle.Dormant(l.slot) {
		l.dead.Store(true)
		close(l.shelved)
		return nil
	} else if err := l.takeTurn(l.ctx, l.start); err != nil {
		return err
	}
	return l.until(l.current(), true)
}

// companions counts the other founders that run during this setup.
func (l *life) companions() (n int) {
	for slot := range l.circle.Founders {
		if slot != l.slot && (l.From == "" || !l.circle.Dormant(slot)) {
			n++
		}
	}
	return n
}

func (l *life) await(format string, args ...any) {
	why := fmt.Sprintf(format, args...)
	l.waiting.Store(&why)
}

func (l *life) found() error {
	return l.takeTurn(l.ctx, func() error {
		enrolment, err := stage.Call[[]byte](l.ctx, l.Hosts[0], "Enrol", l.circle.User())
		if err != nil {
			return fmt.Errorf("get an enrolment: %w", err)
		}
		_, phrase, err := device.Init(l.config(), l.circle.Name(0), enrolment)
		if err != nil {
			return err
		}
		return l.entered(phrase)
	})
}

func (l *life) entered(phrase string) error {
	if err := os.WriteFile(l.phraseFile(), []byte(phrase), 0o600); err != nil {
		return err
	}
	return l.start()
}

func (l *life) joinFounder() error {
	for {
		ctx, cancel := context.WithTimeout(l.ctx, setupJoinWait)
		invite, err := l.fetchInvite(ctx, 0)
		if err == nil {
			err = l.takeTurn(ctx, func() error { return l.join(ctx, invite, 0, false) })
		}
		cancel()
		if err == nil {
			return nil
		}
		l.await("could not join: %v", err)
		if !pace.Sleep(l.ctx, 4*poll) {
			return l.ctx.Err()
		}
	}
}

// until waits for the device to be in touch with its hub and all the other
// founders, and then if asked for it to hold every file.
func (l *life) until(r *running, withFiles bool) error {
	for !l.inTouch(r) || withFiles && !l.holdsAll(r) {
		if !pace.Sleep(l.ctx, poll) {
			return l.ctx.Err()
		}
	}
	return nil
}

func (l *life) inTouch(r *running) bool {
	switch known, online := len(r.Log().Members()), len(r.Online()); {
	case known < l.circle.Founders || online < l.companions():
		l.await("reaches %d of %d other founders, and knows %d", online, l.companions(), known-1)
	case r.Hub() == nil || !r.Hub().Connected():
		l.await("has no hub")
	default:
		return true
	}
	return false
}

func (l *life) holdsAll(r *running) bool {
	c, s := l.circle, r.Replica().Status()
	if s.Files < c.Files || s.Absent > 0 || s.Unsynced > 0 && c.Founders > 1 || s.StaleEnvelopes > 0 || s.State != stateMember {
		l.await("is %s with %d of %d files, %d unsynced and %d stale", s.State, s.Files-s.Absent, c.Files, s.Unsynced, s.StaleEnvelopes)
		return false
	}
	return true
}

// States of a device, as its status names them.
const stateMember, stateCatchingUp = "member", "catching-up"

func (l *life) seed(r *running) error {
	var contents []record.Hash
	_, err := r.Files().Import(l.ctx, func(yield func(files.Item, error) bool) {
		for k, size := range l.circle.SetupSizes() {
			data := l.circle.Bytes(k, size)
			contents = append(contents, record.Sum(data))
			if !yield(files.Item{Path: plan.Path(k), Kind: folder.File, Body: bytes.NewReader(data)}, nil) {
				return
			}
		}
	})
	l.record(record.Event{Kind: record.Seeded, Contents: contents})
	return err
}
