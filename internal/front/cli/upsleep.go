package cli

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/news"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/logind"
	"lockbox/internal/shell/notify"
)

// A device that locks gives other programs a share of the time before a sleep, and then the network one, but
// no more than lockWaitsShare to both. The rest is for erasing its keys, and then for the word of the lock.
const lockProgramsShare, lockNetworkShare, lockWaitsShare = 0.4, 0.4, 0.55

// followSleep has a device send its last changes before each sleep, and reconnect after it, until
// ctx ends. One that locks for the sleep ends ctx meanwhile, and sends the rest as it closes.
func followSleep(ctx context.Context, d *device.Device, mount api.Mount, log *slog.Logger) {
	send := func(deadline time.Time) (late bool) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		return api.BeforeSleep(ctx, d, mount) != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	}
	var left *news.Waiting
	logind.Follow(ctx, "Sending the last changes", logind.Hooks{
		Sleep: func(w logind.Warning) {
			cutOff := d.Waiting().CutOff
			late := send(w.Deadline(w.At))
			if deadline := w.Deadline(w.AwaitPrograms(ctx, logind.ProgramsShare)); time.Now().Before(deadline) {
				late = send(deadline) // what they have saved
			}
			if late {
				log.Warn(device.LogOutOfTime)
			}
			left = new(d.Waiting())
			left.CutOff = cutOff
		},
		Wake: func() {
			if left != nil {
				d.Woke()
				d.Events().Slept(*left)
			}
			left = nil
		},
		Changed: func() {},
	})
}

// sleep locks a device that is under the hub policy. It holds the machine up until the image is replaced.
func (l *lifetime) sleep(ctx context.Context, w logind.Warning) {
	if d := l.device.Load(); d == nil {
		l.want(device.Sleep)
	} else if d.Latch().NeedsHub() {
		l.warning.Store(&w)
		d.Hurry(w.After(lockWaitsShare), w.Delay != nil)
		waited := w.AwaitPrograms(l.open, lockProgramsShare).Sub(w.At)
		d.Hurry(w.After(lockNetworkShare).Add(waited), w.Delay != nil)
		d.Latch().Want(device.Sleep)
	} else {
		return
	}
	<-ctx.Done()
}

// A sleepNote is the part of a lockNote that is about a sleep which has been announced. It is zero if none has.
type sleepNote struct {
	Delay    uintptr   // the descriptor that holds the sleep up, or 0
	Deadline time.Time // when to close that
	Left     int       // the changes that were neither synced nor deposited
}

// finish offers the hubs the word of the lock, and lets the machine sleep. It returns the word if none has taken it.
func (n sleepNote) finish(ctx context.Context, home *device.Locked, word share.Signed[share.Locked]) share.Signed[share.Locked] {
	delay := inherit(n.Delay, "sleep inhibitor")
	defer delay.Close()
	ctx, cancel := context.WithDeadline(ctx, n.Deadline)
	defer cancel()
	if delay != nil && word != nil && home.Report(ctx, word) == nil {
		return nil
	}
	return word
}

// shortfall says what was not done before the sleep, or returns "".
func (n sleepNote) shortfall(unconfirmed bool) string {
	var sentences []string
	if n.Left > 0 {
		sentences = append(sentences, "No other device or depot had taken "+text.Count(n.Left, "change")+".")
	}
	if unconfirmed && !n.Deadline.IsZero() {
		sentences = append(sentences, "No hub confirmed the lock before the sleep.")
	}
	return strings.Join(sentences, " ")
}

func (l *lifetime) tellOnWaking(ctx context.Context, shortfall string) {
	l.cfg.Logger.Warn(shortfall)
	if l.notifies {
		logind.AwaitWaking(ctx)
		_ = notify.Show(ctx, "The machine slept before all was sent", shortfall) // A server has no desktop.
	}
}
