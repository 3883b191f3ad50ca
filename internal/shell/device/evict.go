package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/stakes"
	"lockbox/internal/rules/standby"
)

// gatherWait bounds the search for a newer log, which must never hold up an
// eviction for long.
const gatherWait = time.Second

// recentWrite is how lately a device must have written for its eviction to
// suggest undoing that.
const recentWrite = 7 * 24 * time.Hour

// ErrMayHaveReturned reports an eviction that signed nothing, on a log that may be out of date.
var ErrMayHaveReturned = errors.New("was evicted before, so nothing was signed, and this device cannot tell whether it has joined again since")

// An EvictionPlan is what the owner should know before evicting a device.
type EvictionPlan struct {
	Target circle.Device
	// Sponsored are the members that the target admitted. They stay members.
	Sponsored []circle.Device
	// Suspects go with the target, if there is a time since which it has been lost. Sponsors says that some time would give any.
	Suspects []circle.Device
	Sponsors bool
	// Ignored counts the files that the target kept to itself, when it last said.
	Ignored int
	// LastWrite is when the target last changed the folder, by its own clock.
	LastWrite time.Time
	// Reached counts the members online, other than this one and the target.
	Reached int
	Hub     bool
	// Warnings put the above in sentences, safe to print.
	Warnings []string
	// Effects says in the same way what any such eviction does.
	Effects []string
}

// PlanEviction gathers the newest log in reach, and describes an eviction.
func (o *Owner) PlanEviction(ctx context.Context, target circle.DeviceID) (EvictionPlan, error) {
	return o.PlanLoss(ctx, target, time.Time{})
}

// PlanLoss is PlanEviction for EvictLost.
func (o *Owner) PlanLoss(ctx context.Context, target circle.DeviceID, since time.Time) (EvictionPlan, error) {
	if _, err := o.signingKey(o.d.Log()); err != nil {
		return EvictionPlan{}, err
	}
	o.gather(ctx)
	confirmed := o.logIsConfirmed(ctx)
	s := o.d.Status()
	p := EvictionPlan{Hub: s.HubConnected, LastWrite: o.lastWrite(target)}
	if p.Ignored = o.d.observe(s.Log, s.Standing)[target.String()].Ignored; target == o.d.id {
		p.Ignored = s.Ignored
	}
	var known bool
	if p.Target, known = s.Log.Device(target); !known {
		return p, fmt.Errorf("the log has no device %s: `lockbox devices` lists them", target)
	}
	if !confirmed && target != o.d.id && p.Target.State != circle.Evicted {
		p.add("%s", unconfirmedLog)
	}
	p.Reached = len(slices.DeleteFunc(o.d.Online(), func(id circle.DeviceID) bool { return id == target }))
	p.Suspects, _ = o.suspects(ctx, s.Log, target, since)
	ever := standby.Loss{Since: map[circle.DeviceID]time.Time{target: {}}}
	p.Sponsors = slices.ContainsFunc(ever.Suspects(s.Log), func(d circle.Device) bool { return d.ID != o.d.id })
	goes := func(d circle.Device) bool {
		return d.ID == target || slices.ContainsFunc(p.Suspects, func(other circle.Device) bool { return other.ID == d.ID })
	}
	for _, d := range p.Suspects {
		p.add("%s (%.8s) is evicted too, since it was admitted by way of that device after that time. %s", text.Safe(d.Name), d.ID, standby.Unproven)
	}
	remaining := 0
	for _, m := range s.Log.Members() {
		if goes(m) {
			continue
		}
		if remaining++; m.Sponsor == target && m.ID != o.d.id {
			p.Sponsored = append(p.Sponsored, m)
		}
	}
	if target == o.d.id && s.Absent > 0 {
		p.add("%s", absentWarning(s.Absent))
	}
	risk := o.stakesOf(s.Log, target, p.Ignored, remaining)
	p.Warnings = append(p.Warnings, risk.Losses()...)
	if s.State == replica.CatchingUp && target != o.d.id {
		p.add("This device has not caught up, so some files may be on %s alone.", text.Safe(p.Target.Name))
	} else if o.d.replica.Unheard(target) {
		p.add("This device has not heard what %s holds, so some files may be on that device alone.", text.Safe(p.Target.Name))
	}
	p.Effects = effects(remaining, o.d.latch.NeedsHub(), len(s.Log.Serving()) > 0)
	p.warn(o.d.id, risk, o.d.home.Now())
	word, list := o.d.keepersWord()
	for _, d := range s.Log.Standbys() {
		if made := cmp.Or(lodged(s.Log, word, list)[d.ID], s.Log.Joined(d.ID)); d.Sponsor == target && target != o.d.id && !goes(d) {
			p.add("%s made the standby on %s. If it was lost by then, a thief has your phrase: run `lockbox phrase` next.", risk.Name, text.Time(made.Local()))
		}
	}
	return p, nil
}

// stakesOf gathers what this device knows of the files that an eviction puts at risk.
func (o *Owner) stakesOf(log *circle.Log, target circle.DeviceID, ignored, remaining int) stakes.Eviction {
	r := o.d.replica
	word, list := o.d.keepersWord()
	e := stakes.Eviction{Name: text.Safe(log.Label(target)), Ignored: ignored, Staying: remaining, Rescuable: readiness(log, word, list).Works}
	e.Alone, e.Deposited = r.AtStakeOn(target)
	e.Unheld.Count, e.Unheld.Paths = r.MaybeOnlyOn(target)
	for _, id := range r.LeftOnlyFor(target) {
		e.Legacies = append(e.Legacies, stakes.Legacy{Author: text.Safe(log.Label(id)), AuthorID: id.String(), Readers: []string{e.Name}})
	}
	return e
}

func effects(remaining int, hubPolicy, rescuable bool) []string {
	if remaining == 0 && rescuable {
		return []string{
			"This device stops serving the folder, and no other is left. Only `lockbox rescue` can add one.",
			"The files whose content is on it stay there. `lockbox export` gets them out.",
		}
	} else if remaining == 0 {
		return []string{
			"Your circle ends, and this device stops serving the folder. No device is left to add another.",
			"The files whose content is on it stay there. `lockbox export` gets them out, and `lockbox init --new-circle` starts again with them.",
		}
	}
	keeps := "It keeps the files that it already has. Nothing can erase them from afar."
	if hubPolicy {
		keeps = "It keeps the files that it already has, unless it follows the hub policy, has no offline allowance, and stays locked until the hubs have this. Then they are sealed until an admin releases them."
	}
	return []string{
		"It gets nothing new from any device that has heard of this.",
		keeps,
		"Whatever it has saved and passed neither to a member nor to the depot is on it alone, and may not be counted here.",
		"If it turns up again, you can add it back with a new code.",
		"Afterwards you can undo its changes, as far back as history goes.",
	}
}

// gather gives absent members and the hub a moment to report records. Those in
// session have already sent theirs.
func (o *Owner) gather(ctx context.Context) {
	n := o.d.net.Load()
	if n == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gatherWait)
	defer cancel()
	n.mesh.Redial()
	// An eviction stands on whatever log there is, so failures here do not matter.
	if n.hub != nil && n.hub.Connected() {
		_ = n.hub.Flush(ctx)
	}
	_, _ = o.d.replica.Collect(ctx)
	_ = o.d.replica.ReadyAt(ctx, folder.DirID{}, "", folder.OneName)
}

// lastWrite returns the time of the newest current version by a device.
func (o *Owner) lastWrite(by circle.DeviceID) (last time.Time) {
	_ = o.d.replica.View(func(tree *folder.Tree) { // a device that cannot look gives no warning
		// One device wrote all of a chain, and its last is the newest.
		for _, part := range tree.Shown.Union(tree.Strikes) {
			if v := tree.Get(part.Last()); v != nil {
				if _, author, at := v.Byline(); author == by && time.Unix(0, at).After(last) {
					last = time.Unix(0, at)
				}
			}
		}
	})
	return last
}

func (p *EvictionPlan) add(format string, args ...any) {
	p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...))
}

func (p *EvictionPlan) warn(self circle.DeviceID, risk stakes.Eviction, now time.Time) {
	name := risk.Name
	if p.Target.State == circle.Evicted {
		p.add("%s is evicted already, as far as this device knows.", name)
	}
	if p.Target.ID == self {
		p.add("%s is this device. It will stop serving the folder.", name)
	}
	for _, m := range p.Sponsored {
		p.add("%s admitted %s (%.8s), which stays a member. Evict it too if it is not yours.", name, text.Safe(m.Name), m.ID)
	}
	if now.Sub(p.LastWrite) < recentWrite {
		p.add("%s changed the folder %s. If that was not you, `lockbox restore --device %.8s --since TIME` undoes it.",
			name, text.Ago(p.LastWrite, now), p.Target.ID)
	}
	p.Warnings = append(p.Warnings, risk.Remainder()...)
	if risk.Staying > 1 && p.Reached == 0 && !p.Hub {
		p.add("No other member or hub is in reach. Until they hear of this, they go on syncing with %s.", name)
	}
}

// Evict removes a device, and returns once this one has seen that. It needs no
// network. For a device that is evicted already it signs nothing, and succeeds only
// if it can tell that the device has not joined again.
func (o *Owner) Evict(ctx context.Context, target circle.DeviceID, phrase string) (Change, error) {
	return o.EvictLost(ctx, target, time.Time{}, phrase)
}

// EvictLost is Evict, and with a time also evicts each key that the device has admitted since, directly or not.
func (o *Owner) EvictLost(ctx context.Context, target circle.DeviceID, since time.Time, phrase string) (Change, error) {
	by, err := o.signers.Authority(phrase, o.d.home.Rand)
	if err != nil {
		return Change{}, err
	}
	defer by.Close()
	member, owner, err := o.authority(o.d.Log(), by)
	if err != nil {
		return Change{}, err
	}
	if dev, _ := o.d.Log().Device(target); dev.State == circle.Evicted || !since.IsZero() {
		o.gather(ctx)
	}
	log := o.d.Log()
	suspects, known := o.suspects(ctx, log, target, since)
	targets := slices.Clone(suspects) // The device comes last, since it may be this one.
	if dev, _ := log.Device(target); dev.State != circle.Evicted {
		targets = append(targets, circle.Device{ID: target})
	} else if len(suspects) == 0 {
		change, err := o.stillEvicted(ctx, log, target)
		change.PhraseKnown = known
		return change, err
	}
	after, err := o.d.home.evictAll(log, targets, member, owner, by)
	if err == nil {
		err = o.store(after.Since(log.Heads()))
	}
	if err != nil {
		return Change{}, err
	}
	change := o.spread(ctx)
	change.Also, change.PhraseKnown = suspects, known
	return change, nil
}

// stillEvicted succeeds if a hub, or else every other member, has the same log.
func (o *Owner) stillEvicted(ctx context.Context, log *circle.Log, target circle.DeviceID) (Change, error) {
	change := o.spread(ctx)
	switch name, unheard := log.Label(target), o.unheard(change); {
	case o.d.Log().Epoch() != log.Epoch():
		return Change{}, fmt.Errorf("%s %w: the circle has just changed, so run this again", name, ErrMayHaveReturned)
	case len(unheard) > 0:
		return Change{}, fmt.Errorf("%s %w: run this again with a hub or %s in reach", name, ErrMayHaveReturned, strings.Join(unheard, " and "))
	}
	change.Already = true
	return change, nil
}

// WaitRewrapped returns once this device and every member online hold nothing
// from an earlier epoch. It fails if this device stops or is removed, since it can
// then tell nothing.
func (d *Device) WaitRewrapped(ctx context.Context) error {
	if c := d.owner.company.Load(); c != nil && time.Now().Before(c.until) {
		// No event marks the end of the company's time.
		sooner, cancel := context.WithDeadline(ctx, c.until)
		defer cancel()
		if err := d.awaitRewrapped(sooner); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return d.awaitRewrapped(ctx)
}

func (d *Device) awaitRewrapped(ctx context.Context) error {
	err := d.await(ctx, func() bool {
		s := d.Status()
		behind := func(p replica.PeerStatus) bool { return s.Log.Live(p.ID) && (p.Epoch != s.Epoch || !p.Rewrapped) }
		return !s.Log.Live(d.id) || rewrapped(s.Standing, s.Epoch) && !slices.ContainsFunc(s.Peers, behind) && !d.owner.reconnecting(s)
	})
	if err == nil && !d.Log().Live(d.id) {
		return replica.ErrRemoved
	}
	return err
}
