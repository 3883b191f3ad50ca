package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
)

const (
	defaultTimeout = 30 * time.Second
	// dialGrace is how long a member that is not connected may take to appear
	// before it counts as unreachable. Either device may have only just started.
	dialGrace = 1500 * time.Millisecond
	// peerCheck is how often a wait looks at whether anyone is connected.
	// Thousands of waits may do so at once, so the look must stay cheap.
	peerCheck = 250 * time.Millisecond
)

var levels = map[string]replica.Level{Saved: replica.InEffect, Synced: replica.Synced, All: replica.All}

var (
	errOnlyMember  = errors.New("its circle has no other device: add one with `lockbox invite`")
	errUnreachable = errors.New("no other member is reachable: syncing goes on by itself when one is")
)

func parseWait(r *http.Request) (Wait, error) {
	query := r.URL.Query()
	wait := Wait{Level: cmp.Or(query.Get("wait"), Synced)}
	if _, ok := levels[wait.Level]; !ok {
		return wait, badRequest("wait must be saved, synced or all")
	}
	if query.Has("timeout") {
		timeout, err := time.ParseDuration(query.Get("timeout"))
		if err != nil || timeout < 0 {
			return wait, badRequest("timeout must be a duration such as 30s")
		}
		wait.Timeout = &timeout
	}
	return wait, nil
}

// A waiter returns once something has a level. If idle is not zero, it gives up
// after that long without progress.
type waiter func(ctx context.Context, level replica.Level, idle time.Duration) error

// company waits for the other members, for as long as there is hope of them.
type company struct{ device *device.Device }

// await reports CodeWaiting only for what is on this disk and shows here, however long the disk takes.
func (c company) await(ctx context.Context, done Change, wait Wait, run waiter) (Change, error) {
	gaveUp, err := c.awaitPeers(ctx, wait, run)
	if gaveUp == nil {
		if err == nil {
			done.Level = wait.Level
		}
		return done, err
	}
	if err = run(ctx, replica.Saved, 0); err == nil {
		err = run(ctx, replica.InEffect, time.Nanosecond)
	}
	if errors.Is(err, files.ErrStalled) {
		done.Level = ""
		return done, &Error{Code: CodeIncomplete, Saved: &done, Message: "a change takes effect only once its content has come from another member, and " + gaveUp.Error()}
	} else if done.Level = Saved; err != nil || wait.Level == Saved {
		return done, err
	}
	return done, &Error{Code: CodeWaiting, Message: "saved on this device, but " + gaveUp.Error(), Saved: &done}
}

// awaitPeers runs a wait under the request's bounds. If one of them ends it, gaveUp words which.
func (c company) awaitPeers(ctx context.Context, wait Wait, run waiter) (gaveUp, err error) {
	idle := defaultTimeout
	if wait.Timeout != nil {
		idle = max(*wait.Timeout, time.Nanosecond)
	} else {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		// Most waits are over before the timer fires, and so cost no goroutine.
		defer time.AfterFunc(peerCheck, func() { cancel(c.untilAlone(ctx)) }).Stop()
	}
	err = run(ctx, levels[wait.Level], idle)
	switch cause := context.Cause(ctx); {
	case err == nil:
	case errors.Is(cause, errOnlyMember), errors.Is(cause, errUnreachable):
		return cause, nil
	case errors.Is(err, files.ErrStalled) && c.device.Replica().Status().Refusing:
		return fmt.Errorf("its disk is full, and the wait for other members made no progress for %v: free some space", idle.Round(time.Millisecond)), nil
	case errors.Is(err, files.ErrStalled):
		return fmt.Errorf("the wait for other members made no progress for %v: syncing goes on by itself, and `lockbox status` follows it", idle.Round(time.Millisecond)), nil
	}
	return nil, err
}

// untilAlone returns why a wait for others is hopeless, once it is.
func (c company) untilAlone(ctx context.Context) error {
	tick := time.NewTicker(peerCheck)
	defer tick.Stop()
	for connected := time.Now(); ; {
		switch {
		case len(c.device.Online()) > 0:
			connected = time.Now()
		case len(c.device.Log().Members()) == 1:
			return errOnlyMember
		case c.device.ExpectsMember():
		case time.Since(connected) > dialGrace:
			return errUnreachable
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-tick.C:
		}
	}
}

// gather gives members a moment to connect. Without it, a sync just after
// a start would find nobody online, and so nothing to fetch.
func (c company) gather(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, dialGrace)
	defer cancel()
	for {
		changed := c.device.Replica().Changed(replica.Membership)
		if len(c.device.Online()) > 0 || len(c.device.Log().Members()) == 1 {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (s *writer) sync(r *http.Request) (Change, error) {
	ctx := r.Context()
	wait, err := parseWait(r)
	if err == nil {
		err = s.mount.Flush(ctx)
	}
	if err != nil {
		return Change{}, err
	}
	s.company.gather(ctx)
	var asked []circle.DeviceID
	done, err := s.company.await(ctx, Change{}, wait, func(ctx context.Context, level replica.Level, idle time.Duration) (err error) {
		asked, err = s.files.SyncWith(ctx, level, idle)
		return err
	})
	if err == nil && wait.Level != Saved {
		done.Poll = pollOf(s.device.Log(), s.device.Replica().Self(), asked)
		done.Lost = s.device.Replica().TellNameless()
	} else if HasCode(err, CodeWaiting) {
		err = cmp.Or(s.imperilled(), err)
	}
	if done.Ignored = s.device.Status().Ignored; err == nil {
		err = s.mount.Settle(ctx)
	}
	if err == nil && wait.Level != Saved {
		err = s.device.Replica().Unfitting()
	}
	return done, err
}

// imperilled words a sync that has waited in vain for content that is gone. That is not saved here.
func (s *writer) imperilled() error {
	r := s.device.Replica()
	code, err := CodeIncomplete, r.Imperilled()
	if err == nil {
		code, err = CodeWaiting, r.OutOfReach()
	}
	if err == nil {
		return nil
	}
	message := err.Error()
	if unasked := r.Status().Unasked; len(unasked) > 0 {
		message += ": it has yet to ask " + labels(r.Log(), unasked)
	}
	return &Error{Code: code, Saved: &Change{}, Message: message}
}
