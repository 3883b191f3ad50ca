package device

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/signer"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/sidecar"
)

const (
	// askingFile has the signing key that a rescue has asked under, so that a second run has the same code
	// and approval. It opens nothing.
	askingFile = "identity/asking"
	// rescuePatience is how long a rescue bears with hubs that are out of reach.
	rescuePatience = 15 * time.Second
)

// ErrStandbyTooNew stops a rescue that would evict the only key to its user's files.
var ErrStandbyTooNew = errors.New("all that the hubs keep of your files is sealed to a standby that was made after the time that you gave")

// ErrLostLater stops one that has been given a time in the future.
var ErrLostLater = errors.New("nothing has changed, since that time has yet to come")

// A Rescue lets a machine into its user's circle by the standby, with no member on.
type Rescue struct {
	// Host is the address of any of the organisation's hubs.
	Host, User, Name, Phrase string
	// Code, if set, is given what the user reads to the helpdesk, and Progress each change after that.
	Code     func(code string)
	Progress func(unlock.Progress)
	// Lost, if set, says which devices are gone, and since when. A zero time is now, and cuts nothing off. It is called after the
	// approval, with the time by the keepers' clocks, and before anything is signed. Its error changes nothing.
	Lost func(log *circle.Log, self circle.DeviceID, now time.Time) (map[circle.DeviceID]time.Time, error)
	// NewPhrase, if set, is called if a thief has the phrase, and returns once its user has the new one.
	NewPhrase func(phrase string) error
	// Forgo goes on despite ErrStandbyTooNew, and so gives up those files.
	Forgo bool
}

// Rescued is the outcome of a rescue.
type Rescued struct {
	Membership
	// Evicted has the lost devices that were not yet, and the keys that they had admitted since.
	Evicted []circle.Device
	// Admitted has all such keys, even those that the helpdesk had evicted.
	Admitted []circle.Device
	// PhraseKnown says that there were such keys, and PhraseChanged that the phrase has been replaced for that.
	PhraseKnown, PhraseChanged bool
	// Filled says that the device lists the folder, and Taken what the inventories have brought.
	Filled bool
	Taken  replica.Taken
	// Unasked has the addresses of the keepers that may have more of them.
	Unasked []string
}

// A rescuer is one run of a Rescue.
type rescuer struct {
	Rescue
	Rescued
	owner ed25519.PrivateKey
	// by is the standby that admits the machine.
	by *standby.Keys
	// keys has those of every standby that the phrase leads to, the oldest first.
	keys []*standby.Keys
	loss standby.Loss
	// now is by the keepers' clocks.
	now func() time.Time
}

// Run waits for the helpdesk's approval, and returns with the device stopped. The standby's keys are in this process
// meanwhile, so it should end soon after. A rescue that is cut short is finished by another Run.
// With an error, a result that has a Device says that the home is a member all the same.
func (r Rescue) Run(ctx context.Context, cfg Config) (Rescued, error) {
	owner, err := circle.OwnerKey(r.Phrase)
	if err = errors.Join(err, org.CheckName(r.Name)); err != nil {
		return Rescued{}, err
	}
	defer clear(owner)
	x := &rescuer{Rescue: r, owner: owner}
	if cfg.Key, err = x.admit(ctx, cfg); err != nil {
		return x.Rescued, err
	}
	defer clear(x.by.Sign)
	for _, k := range x.keys {
		clear(k.Sign)
	}
	d, err := Start(cfg)
	if err != nil {
		return x.Rescued, err
	}
	err = x.settle(ctx, d)
	return x.Rescued, errors.Join(err, d.Close())
}

// admit makes the home a member's, with the lost devices evicted before it can wrap anything. It returns the home's key, if it needs one.
func (x *rescuer) admit(ctx context.Context, cfg Config) (*Key, error) {
	h, err := makeHome(cfg)
	if err != nil {
		return nil, err
	}
	defer h.unlock()
	old, oldLog, err := h.past()
	if err != nil {
		return nil, err
	}
	keys, again := old, mayBeMember(old, oldLog)
	if again && !oldLog.Rescued(old.ID) {
		return nil, fmt.Errorf("%s is already in a circle: start it with `lockbox up`, or choose another --home", h.Home)
	} else if !again {
		if keys, err = h.askingKeys(old, x.Name); err != nil {
			return nil, err
		}
	}
	given, err := x.ask(ctx, h, keys, old)
	if err != nil {
		return nil, err
	}
	log := given.Log
	if old != nil {
		if log, err = log.Merge(oldLog.Since(nil)); err != nil {
			return nil, fmt.Errorf("add this home's membership log to the hubs': %w", err)
		}
	}
	x.now = func() time.Time { return time.Now().Add(given.Ahead) }
	ticket, err := x.weigh(log, keys.ID, given)
	if err != nil {
		return nil, err
	}
	if log, err = x.extend(h, log, keys); err != nil {
		return nil, err
	} else if err := h.noteRescuing(keys.ID); err != nil {
		return nil, err
	} else if again {
		if err := sidecar.WriteLog(h.Disk, log); err != nil {
			return nil, err
		}
		x.Membership = Membership{Circle: keys.Circle, Device: keys.ID, Guarded: keys.Ticket != nil}
		return h.Key, nil
	}
	keys.Circle = log.ID()
	legacy, err := x.by.Unbox(ticket.Secret)
	if err != nil {
		return nil, err
	}
	keys.ChunkSecret = legacy.ChunkSecret
	return x.enter(ctx, h, given.List, log, keys, old, oldLog)
}

// askingKeys returns new keys, with the signing key of an earlier run that did not get in.
func (h *home) askingKeys(old *identity.Keys, name string) (*identity.Keys, error) {
	if err := h.rehearse(); err != nil {
		return nil, err
	}
	keys, err := identity.Generate(h.Rand, name)
	if err != nil {
		return nil, err
	}
	sealed, err := disk.ReadFile(h.Disk, askingFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if seed, _ := identity.Open(h.Secret, sealed); len(seed) == ed25519.SeedSize { // Otherwise there is a new code.
		if earlier := ed25519.NewKeyFromSeed(seed); old == nil || old.ID != circle.IDOf(earlier) {
			keys.Sign, keys.ID = earlier, circle.IDOf(earlier)
			return keys, nil
		}
	}
	if sealed, err = identity.Seal(h.Secret, keys.Sign.Seed()); err != nil {
		return nil, err
	} else if err := h.Disk.Mkdir(path.Dir(askingFile)); err != nil {
		return nil, err
	}
	return keys, disk.WriteFile(h.Disk, askingFile, sealed)
}

// ask returns once the keepers have given their pieces.
func (x *rescuer) ask(ctx context.Context, h *home, keys, old *identity.Keys) (*unlock.Rescued, error) {
	list, err := unlock.Discover(ctx, h.Network, x.Host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errElsewhere := fmt.Errorf("%s has the files of another circle: choose another --home", h.Home)
	code := ""
	given, err := unlock.Rescue{
		Network: h.Network, List: list, Key: keys.Sign, User: x.User, Name: keys.Name, Version: h.Version, Patience: rescuePatience,
		Prove: func(p share.Proof) (share.Signed[share.Proof], error) {
			p.Owner = org.KeyOf(x.owner)
			return share.Sign(p, x.owner), nil
		},
		Fits: func(s share.Home, candidate share.Share) bool {
			return standby.Derive(x.owner, s.Circle, candidate).ID == s.Device
		},
		Progress: func(p unlock.Progress) {
			if old != nil && old.Circle != p.Circle {
				cancel(errElsewhere)
				return
			}
			if x.Code != nil && code == "" && !p.Approved {
				code = p.Code
				x.Code(code)
			}
			if x.Progress != nil {
				x.Progress(p)
			}
		},
	}.Run(ctx)
	if errors.Is(context.Cause(ctx), errElsewhere) {
		return nil, errElsewhere
	}
	return given, err
}

// weigh asks what has been lost, and chooses the standby. It returns that one's ticket.
func (x *rescuer) weigh(log *circle.Log, self circle.DeviceID, told *unlock.Rescued) (share.Ticket, error) {
	given := told.Standbys
	x.loss = standby.Loss{Lodged: map[circle.DeviceID]time.Time{}, Arrivals: told.Arrivals}
	for _, s := range given {
		x.loss.Lodged[s.Ticket.Home.Device] = s.Lodged
	}
	if x.Lost != nil {
		since, err := x.Lost(log, self, x.now())
		if err != nil {
			return share.Ticket{}, err
		}
		x.loss.Since = maps.Clone(since)
	}
	for id, since := range x.loss.Since {
		if d, known := log.Device(id); !known || d.Standby || id == self {
			return share.Ticket{}, fmt.Errorf("the circle has no other device %s", text.ShortID(id.String()))
		} else if since.IsZero() {
			x.loss.Since[id] = standby.NoCutOff
		} else if since.After(x.now()) && since.After(time.Now()) {
			return share.Ticket{}, fmt.Errorf("%w: %s is lost since %s, and by the hubs' clocks it is %s", ErrLostLater, text.Safe(log.Label(id)), text.Time(since), text.Time(x.now()))
		}
	}
	admitter, ok := x.loss.Admitter(log)
	if !ok {
		return share.Ticket{}, fmt.Errorf("this home knows of an eviction or a new phrase that the hubs do not, after which %w", unlock.ErrNoStandby)
	}
	s := given[slices.IndexFunc(given, func(s unlock.Standby) bool { return s.Ticket.Home.Device == admitter })]
	x.by, x.keys = standby.Derive(x.owner, log.ID(), s.Share), standby.Open(x.owner, told.Pieces)
	return s.Ticket, nil
}

// extend returns the log with the machine's join, and then the evictions.
func (x *rescuer) extend(h *home, log *circle.Log, keys *identity.Keys) (*circle.Log, error) {
	by, owner := signer.Plain(x.Phrase, h.Rand), org.KeyOf(x.owner)
	defer by.Close()
	if _, err := by.Key(); err != nil {
		return nil, err
	}
	suspects := slices.DeleteFunc(x.loss.Suspects(log), func(d circle.Device) bool { return d.ID == keys.ID })
	if !x.Forgo && x.loss.Strands(log, x.by.ID, keys.ID) && !x.hasOlderStandby(log) {
		return nil, x.tooNew(log)
	}
	if len(suspects) > 0 && h.Confirm != nil {
		if err := h.Confirm(suspectsWarning(log, suspects)); err != nil {
			return nil, err
		}
	}
	var lost []circle.Device
	for _, d := range log.Machines() {
		if _, ok := x.loss.Since[d.ID]; ok && d.State != circle.Evicted {
			lost = append(lost, d)
		}
	}
	if !log.Live(keys.ID) {
		going := slices.DeleteFunc(slices.Concat(lost, suspects), func(d circle.Device) bool { return d.State != circle.Member })
		join, err := log.JoinByRescue(keys.ID, keys.Name, keys.KEM.PublicKey().Bytes(), x.by.ID, owner, len(going))
		if err != nil {
			return nil, err
		}
		join.Stamp(h.Now())
		if log, err = log.Add(join, keys.Sign, x.by.Sign, x.owner); err != nil {
			return nil, err
		}
	}
	admitted := slices.DeleteFunc(x.loss.Admitted(log), func(d circle.Device) bool { return d.ID == keys.ID }) // The helpdesk may have evicted them.
	x.Evicted, x.Admitted, x.PhraseKnown = append(lost, suspects...), admitted, standby.PhraseKnown(log, admitted)
	return h.evictAll(log, x.Evicted, keys.Sign, owner, by)
}

// hasOlderStandby reports whether the keys open inventories from before the losses.
func (x *rescuer) hasOlderStandby(log *circle.Log) bool {
	late := x.loss.Admitted(log)
	return slices.ContainsFunc(x.keys, func(k *standby.Keys) bool {
		return !slices.ContainsFunc(late, func(d circle.Device) bool { return d.ID == k.ID })
	})
}

func (x *rescuer) tooNew(log *circle.Log) error {
	made := cmp.Or(x.loss.Lodged[x.by.ID], log.Joined(x.by.ID))
	return fmt.Errorf("nothing has changed, since %w, on %s. Give a later time to get them. "+
		"If you did not set Lockbox up, change your phrase or make a standby then, a thief has your phrase: "+
		"afterwards replace it at once, evict any device that is not yours, and undo the lost one's changes", ErrStandbyTooNew, made.Local().Format(time.DateTime))
}

func suspectsWarning(log *circle.Log, suspects []circle.Device) string {
	names := make([]string, len(suspects))
	for i, d := range suspects {
		names[i] = text.Safe(log.Label(d.ID))
	}
	return "Since the time that you gave, a lost device has admitted " + strings.Join(names, " and ") + ", which will be evicted too. " + standby.Unproven
}

// enter writes the home. Nothing has left it yet but, under the hub policy, its own share.
func (x *rescuer) enter(ctx context.Context, h *home, list *org.HubList, log *circle.Log, keys, old *identity.Keys, oldLog *circle.Log) (*Key, error) {
	who := share.HomeOf(keys.Circle, keys.ID)
	e, err := h.approach(ctx, list, who, nil, old != nil && old.Ticket != nil, false)
	if err == nil {
		err = h.checkDeparture(old, oldLog, e)
	}
	if err == nil && old != nil {
		err = h.confirmReturn(old)
	}
	if err == nil {
		err = h.prepare(keys, old, &e)
	}
	if err == nil {
		err = e.reserve(ctx, nil, share.Sign(share.Pass{Sponsor: x.by.ID, Home: who}, x.by.Sign))
	}
	if err != nil {
		return nil, err
	}
	if x.Membership, err = h.enter(keys, old, list, nil, func() error {
		if old != nil { // It may have been the second holder of a save.
			return sidecar.WriteLog(h.Disk, log)
		}
		return replica.Join(h.Disk, keys.Tenure, log)
	}); err != nil {
		return nil, err
	}
	_ = disk.Discard(h.Disk, askingFile) // No later run takes the key of the home's last tenure.
	e.finish(ctx, log)
	if keys.Ticket == nil {
		return nil, nil // Such a home needs none.
	}
	return &Key{Local: identity.Export(h.Secret), Share: new(keys.Share()), Spell: e.depositor.Spell}, nil
}
