package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/replica/fence"
)

// ErrAlone reports that a device cannot hand over its files.
var ErrAlone = errors.New("no other member is online to take over this device's files: start one, and try again")

// PlanLeave returns what the owner should know before Leave, in sentences that are
// safe to print.
func (o *Owner) PlanLeave() (warnings []string) {
	if count, paths := o.d.replica.OnlyOn(o.d.id); count > 0 {
		warnings = append(warnings, "Only this device holds "+text.Files(count, paths)+". It leaves once another member has a copy.")
	}
	if count, paths := o.d.replica.OnlyOffline(); count > 0 {
		warnings = append(warnings, "The other copies of "+text.Files(count, paths)+" are all on members that are offline. "+
			"If another member lacks them, this device leaves only once one that is online has a copy. Switch the others on first, unless you are sure that they still work.")
	}
	if absent := o.d.replica.Status().Absent; absent > 0 {
		warnings = append(warnings, absentWarning(absent))
	}
	for _, id := range o.d.undoer.watched() {
		warnings = append(warnings, "This device goes on undoing any more changes by "+text.Safe(o.d.Log().Label(id))+
			" that turn up. Run `lockbox restore --device` on another, so that it takes over.")
	}
	if n := o.d.ignored.Count(); n > 0 {
		warnings = append(warnings, "This device has "+text.Count(n, "ignored file")+", which no other will get.")
		if !o.d.latch.NeedsHub() {
			warnings[len(warnings)-1] += " `lockbox export` still reads them from this home."
		}
	}
	if o.d.latch.NeedsHub() {
		warnings = append(warnings, "Under your organisation's policy, leaving seals the files in this home: only `lockbox admin release` opens it again. Copy out what you need first.")
	}
	return warnings
}

// absentWarning is for a device that is about to lose its way to the others' content.
func absentWarning(files int) string {
	return "This device lacks the content of " + text.Count(files, "file") + ", which it cannot fetch once it is out of the circle. To take the whole folder along, run `lockbox pin /` first."
}

// Leave removes this device once other members hold all that it does. When one
// of them or a hub has the leave, now or later, the signing key is destroyed.
func (o *Owner) Leave(ctx context.Context) (Change, error) {
	key, err := o.signingKey(o.d.Log())
	if err != nil {
		return Change{}, err
	}
	if err := o.handOver(ctx, key); err != nil {
		return Change{}, err
	}
	select {
	case <-o.keyDestroyed:
		return o.leave, nil
	case <-time.After(2 * spreadWait):
		return Change{Epoch: o.d.Log().EpochString()}, nil
	}
}

// handOver records the leave once nothing is on this device alone.
func (o *Owner) handOver(ctx context.Context, key ed25519.PrivateKey) error {
	const stall = 30 * time.Second
	o.gather(ctx)
	if err := o.d.files.SendMoved(ctx); err != nil {
		return err
	}
	stop := &writeStop{o: o}
	defer stop.end()
	for synced := false; ; synced = true {
		if o.d.replica.Paused() { // It can ask neither its members nor the depot.
			return fmt.Errorf("it cannot hand its files over, because %w", replica.ErrPaused)
		} else if err := o.checkLeftWork(ctx); err != nil {
			return err
		} else if err := o.d.replica.CollectEntrusted(ctx); err != nil {
			return fmt.Errorf("this device has not left, because the depot has work that no other can collect: %w", err)
		}
		draft, err := o.d.Log().Leave(o.d.id)
		if err == nil {
			err = o.d.home.sign(draft, key, nil)
		}
		if err != nil {
			return err
		}
		if left, err := o.tryLeave(ctx, draft.Marshal(), stop); left || err != nil {
			return err
		}
		if paused := o.d.replica.PausedWith(); len(o.d.Online()) == 0 && paused != nil {
			return fmt.Errorf("%w (%s is paused)", ErrAlone, text.Safe(o.d.Log().Label(paused[0])))
		} else if len(o.d.Online()) == 0 {
			return ErrAlone
		}
		if synced { // More has been saved since.
			if err := stop.tighten(ctx); err != nil {
				return err
			}
		}
		if err := stop.sync(ctx, stall); err != nil {
			return fmt.Errorf("this device has not left, because some files are on no other: %w", err)
		}
		if err := o.passOn(ctx, stall); err != nil {
			return err
		}
	}
}

// checkLeftWork collects, and fails while a removed device may have left work that has not been recovered. It does not
// count on another member that can open that: the other may be leaving too, and the work may rest on this device's copy.
func (o *Owner) checkLeftWork(ctx context.Context) error {
	r := o.d.replica
	if _, _, err := r.CollectAll(ctx); err != nil {
		return err
	}
	lost := r.LeftOnlyFor(o.d.id)
	for _, left := range r.Status().Left {
		lost = append(lost, left.Device)
	}
	if lost != nil {
		return fmt.Errorf("this device has not left, because no other is sure to open the last work of %s: run `lockbox recover %s` first, with --discard to drop it",
			text.Safe(o.d.Log().Label(lost[0])), text.ShortID(lost[0].String()))
	} else if r.MayLackLeftWork() {
		return errors.New("this device has not left, because a hub could not be asked, and its depot may have a removed device's last work: " +
			"try again once `lockbox doctor` reaches every hub, or evict this device from another")
	}
	return nil
}

// passOn waits until the members in reach have taken what only offline ones hold too.
func (o *Owner) passOn(ctx context.Context, stall time.Duration) error {
	const progress = 64 << 10 // more than idle links carry
	r := o.d.replica
	left, paths := r.Unpassed()
	if left == 0 {
		return nil
	}
	defer r.AskToTakeOver()()
	tick := time.NewTicker(100 * time.Millisecond)
	defer tick.Stop()
	for least, sent, movedAt := left, int64(0), time.Now(); left > 0; left, paths = r.Unpassed() {
		s := r.Status()
		if left < least || s.BytesSent > sent+progress {
			least, sent, movedAt = min(least, left), s.BytesSent, time.Now()
		} else if len(s.Peers) == 0 || time.Since(movedAt) > stall {
			return fmt.Errorf("this device has not left, because the other copies of %s are all on members that are offline, and none that is online takes one: "+
				"switch a holder on, or evict this device from another", text.Files(left, paths))
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// tryLeave records the leave if the other holders say that they stay.
func (o *Owner) tryLeave(ctx context.Context, record []byte, stop *writeStop) (left bool, err error) {
	const retreat = 2 * time.Second
	departure := o.d.replica.Depart()
	if departure == nil {
		return false, nil
	} else if err := stop.begin(ctx); err != nil {
		departure.End()
		return false, err
	}
	asking, cancel := context.WithTimeout(ctx, fence.AnswerTime)
	defer cancel()
	if err = departure.Await(asking); err == nil {
		left, err = departure.Leave(record)
	}
	if departure.End(); errors.Is(err, context.DeadlineExceeded) {
		return false, fmt.Errorf("this device has not left, because a member that holds its files has not answered: %w", err)
	} else if left || err != nil {
		return left, err
	}
	select { // Two devices that leave at once would otherwise refuse each other for ever.
	case <-time.After(rand.N(retreat)): //nolint:gosec // It is no secret.
	case <-ctx.Done():
	}
	return false, ctx.Err()
}

// leaveIsKnown reports whether another member or a hub has this device's leave
// on disk, or there is nobody to tell.
func (o *Owner) leaveIsKnown() bool {
	o.leave = o.spread(o.d.ctx)
	return o.leave.Hub || len(o.leave.Holders) > 0 || len(o.d.Log().Members()) == 0 && o.d.Log().Enrolment() == nil
}
