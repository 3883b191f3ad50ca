package fusefs

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/front/mount"
)

const (
	// bellIdle is how long a bell stays set with no change, at least. Its open file keeps the mount busy.
	bellIdle = 500 * time.Millisecond
	// bellPatience is how long a change waits for the bell, before it goes to the disk instead.
	// Its program may hold a lock that the helper needs.
	bellPatience = 250 * time.Millisecond
	// bellTimeout bounds each wait for the helper or the kernel. Until it ends, a helper that
	// has been killed may be unable to die, and so may a program in syncfs.
	bellTimeout = 5 * time.Second
	// A bell that fails maxBellFailures times in a row is given up.
	maxBellFailures = 5
)

var (
	errBellNotSet = errors.New("the helper could not write its file")
	errBellSilent = errors.New("the kernel did not write out the helper's file")
)

// A bell lets the mount hear syncfs(2), which the kernel passes on to no ordinary FUSE server.
// But the call does write out each dirty inode, with a SETATTR that it waits for. So a helper
// keeps a hidden file dirty, and that request is answered once every change is on the disk.
//
// No change is answered unless the bell is set, or the change is durable.
// A store to a mapping makes no request, so the bell stays set while any file may be mapped.
// journal/hearing-syncfs.md has the other designs.
type bell struct {
	conn   *conn
	root   func() string
	dir    string // the name of the file's directory, in the root
	helper *helper

	// used says that there has been a change since the last look. For shrunk, see ringer.
	set, used, shrunk, asleep atomic.Bool
	// run receives from wanted while the bell is not set, and sends on ready while it is.
	wanted, ready chan struct{}
	// run sends on down between rounds, and receives from woken.
	down, woken chan struct{}
	// held has the requests for the file whose answers must be timed.
	held  chan heldRequest
	ended chan struct{}
}

func newBell(c *conn, root func() string) *bell {
	const mostHeld = 16 // One round has three.
	return &bell{
		conn: c, root: root, dir: "." + rand.Text(), held: make(chan heldRequest, mostHeld),
		wanted: make(chan struct{}), ready: make(chan struct{}), ended: make(chan struct{}),
		down: make(chan struct{}), woken: make(chan struct{}, 1),
	}
}

func (b *bell) path() string { return filepath.Join(b.root(), b.dir, "bell") }

// cover is called between a change and its answer, after Admit. It calls stall before it waits.
func (b *bell) cover(stall func()) {
	if b.used.Store(true); b.set.Load() {
		return
	}
	select {
	case <-b.ended:
		return
	default:
		stall()
	}
	for late := time.After(bellPatience); ; {
		select {
		case b.wanted <- struct{}{}:
			if !b.asleep.Load() {
				continue
			}
			b.syncAll(b.conn.fs.core)
		case <-late:
			b.syncAll(b.conn.fs.core)
		case <-b.ready:
		case <-b.ended:
		}
		return
	}
}

// run sets the bell whenever it is wanted, until the mount ends.
func (b *bell) run() {
	defer close(b.ended)
	if b.conn.fs.helper == nil {
		return
	}
	defer b.dismiss()
	err := b.hire()
	for failures := 0; failures < maxBellFailures; failures++ {
		if !b.awaitNeed() {
			return
		}
		if err = b.round(); err == nil {
			failures = -1
		} else {
			b.dismiss()
		}
	}
	b.admitted(func(fs *mount.FS) {
		if !fs.Closing() { // The helper's path is then gone.
			b.conn.log.Warn("syncfs will not reach the disk: use fsync, or `lockbox sync`", "error", err)
		}
	})
}

// awaitNeed reports false once the mount has ended.
func (b *bell) awaitNeed() bool {
	for !b.mustStay() {
		select {
		case <-b.conn.done:
			return false
		case r := <-b.held:
			b.reply(r)
		case b.down <- struct{}{}:
		case <-b.woken:
		case <-b.wanted:
			if !b.asleep.Load() {
				return true
			}
		}
	}
	return true
}

// mustStay reports whether a program may be making changes that the mount is not told of.
func (b *bell) mustStay() bool {
	select {
	case <-b.conn.done:
		return false
	default:
	}
	b.conn.fs.core.Admit()
	defer b.conn.fs.core.Dismiss()
	return !b.asleep.Load() && b.conn.fs.core.MayBeMapped()
}

// sleep takes the bell down until wake. This process may be frozen before the helper has
// closed its file, or before the kernel syncs, and either would then keep the machine awake.
func (b *bell) sleep() {
	b.asleep.Store(true)
	for late := time.After(bellIdle); ; {
		select {
		case <-b.ready:
			continue
		case <-b.down:
		case <-b.ended:
		case <-late:
		}
		return
	}
}

func (b *bell) wake() {
	b.asleep.Store(false)
	pace.Poke(b.woken)
}

// round sets the bell, and returns once it is no longer set.
func (b *bell) round() error {
	var ring heldRequest
	rung, err := false, b.dirty()
	for b.set.Store(err == nil); b.set.Load(); {
		if ring, rung = b.listen(); rung {
			b.admitted((*mount.FS).CollectMapped)
		}
		if !b.mustStay() {
			b.set.Store(false)
			b.set.Store(b.mustStay()) // An open may have just found it set.
		}
		// Until the ring is answered, every other syncfs waits behind it.
		if rung && b.set.Load() {
			err = b.dirty()
			b.set.Store(err == nil)
		}
		b.admitted(b.syncAll)
		if rung {
			b.reply(ring)
		}
	}
	if err != nil {
		return err
	}
	if closeRang := b.answerDuring(func() { err = b.take(bellStep{Stage: bellClose}) }); err == nil && !rung && !closeRang {
		return errBellSilent
	}
	return err
}

func (b *bell) syncAll(fs *mount.FS) {
	if fs.SyncAll() != nil {
		b.conn.failSyncfs()
	}
}

func (b *bell) admitted(do func(*mount.FS)) {
	b.conn.fs.core.Admit()
	defer b.conn.fs.core.Dismiss()
	do(b.conn.fs.core)
}

func (b *bell) listen() (ring heldRequest, rung bool) {
	for idle := time.Tick(bellIdle); !b.asleep.Load(); {
		select {
		case ring = <-b.held:
			return ring, true
		case b.ready <- struct{}{}:
		case <-b.conn.done:
			return ring, false
		case <-idle:
			if !b.used.Swap(false) && !b.mustStay() {
				return ring, false
			}
		}
	}
	return ring, false
}

// dirty is the mount's part in what a ringer does.
func (b *bell) dirty() error {
	if err := b.hire(); err != nil {
		return err
	}
	write, err := b.provoke(bellStep{bellWrite, b.path()}, opWrite)
	if err != nil {
		return err
	}
	read, err := b.provoke(bellStep{Stage: bellRead}, opRead)
	if b.reply(write); err != nil {
		return err
	}
	b.shrunk.Store(true)
	err = b.take(bellStep{Stage: bellShrink})
	b.shrunk.Store(false)
	if b.reply(read); err != nil {
		return err
	}
	return b.take(bellStep{Stage: bellSettle})
}

// provoke has the helper take a step, and returns the request that it leaves waiting.
func (b *bell) provoke(s bellStep, op uint32) (heldRequest, error) {
	err := b.take(s)
	for late := time.After(bellTimeout); err == nil; {
		select {
		case r := <-b.held:
			if r.op == op {
				return r, nil
			}
			b.reply(r)
		case <-late:
			err = errBellNotSet
		case <-b.conn.done:
			err = errBellNotSet
		}
	}
	return heldRequest{}, err
}

// take does not wait for the helper's pipe to close. One that is stopped keeps it open, and so does
// one that is killed while its request is held. After an error the helper must be dismissed.
func (b *bell) take(s bellStep) error {
	result := make(chan error, 1)
	go func(h *helper) {
		taken, err := h.ask(step{Bell: s})
		if err == nil && !taken {
			err = errBellNotSet
		}
		result <- err
	}(b.helper)
	select {
	case err := <-result:
		return err
	case <-time.After(bellTimeout):
	case <-b.conn.done:
	}
	return errBellNotSet
}

// answerDuring holds no request back while it does something, and reports whether the bell rang.
func (b *bell) answerDuring(do func()) (rung bool) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		do()
	}()
	for {
		select {
		case r := <-b.held:
			b.reply(r)
			rung = rung || r.op == opSetAttr
		case <-done:
			return rung
		}
	}
}

func (b *bell) hire() (err error) {
	if b.helper == nil {
		b.helper, err = startHelper(b.conn.fs.helper)
	}
	return err
}

func (b *bell) dismiss() {
	if b.helper != nil {
		b.answerDuring(b.helper.Kill)
		b.helper = nil
	}
}
