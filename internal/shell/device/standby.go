package device

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/rules/stakes"
	"lockbox/internal/shell/signer"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/sidecar"
)

var (
	// ErrNoRescues reports that the circle cannot have a standby.
	ErrNoRescues = errors.New("rescues need an organisation whose admin has run `lockbox admin policy --standby on`")
	// ErrTooOldForStandby refuses a standby that would stop a member from syncing.
	ErrTooOldForStandby = errors.New("may run Lockbox 0.3.1 or earlier, which cannot sync in a circle with a standby: upgrade it, let it sync once, and try again")
	// ErrLastStandby refuses to evict the only way to a circle's files.
	ErrLastStandby = errors.New("nothing has changed, since this would evict the standby")
)

// A newStandby has been signed for, and is in no log yet. Its share must reach the keepers before its join does.
type newStandby struct {
	hubs    unlock.Hubs
	sponsor ed25519.PrivateKey
	policy  *org.Notice
	share   share.Share
	ticket  share.Signed[share.Ticket]
	join    [][]byte
}

// draftStandby makes a standby for a log, with the owner key that by has returned last. list is nil outside an organisation.
func (h *home) draftStandby(ctx context.Context, list *org.HubList, keys *identity.Keys, log *circle.Log, owner org.Key, by signer.Authority) (*newStandby, error) {
	if list == nil || log.Enrolment() == nil {
		return nil, ErrNoRescues
	}
	s := &newStandby{hubs: hubsAt(h.Network, share.Home{Circle: log.ID()}, list, func([]byte) {}), sponsor: keys.Sign, share: share.Draw()}
	var err error
	if s.policy, err = s.hubs.Rescuing(ctx); err != nil {
		return nil, fmt.Errorf("a standby needs the hubs, and too few answered (%s)", oneLine(err))
	} else if !s.policy.AllowsRescue() {
		return nil, ErrNoRescues
	}
	public, err := by.Standby(signer.Order{Circle: log.ID(), Share: s.share, ChunkSecret: keys.ChunkSecret})
	if err != nil {
		return nil, err
	}
	s.hubs.Home.Device = public.ID
	ticket, err := s.share.StandbyTicket(s.hubs.List(), s.hubs.Home, s.policy, public.Boxed)
	if err != nil {
		return nil, err
	}
	if s.ticket, err = by.SignTicket(ticket); err != nil {
		return nil, err
	}
	join, err := log.JoinStandby(public.ID, public.KEM, keys.ID, owner)
	if err == nil {
		err = h.sign(join, keys.Sign, by)
	}
	if err != nil {
		return nil, err
	}
	s.join = [][]byte{join.Marshal()}
	return s, nil
}

// reserve gives the keepers their pieces, and a log.
func (s *newStandby) reserve(ctx context.Context, log *circle.Log) error {
	if err := s.hubs.ReserveStandby(ctx, s.sponsor, log, s.policy, s.share, s.ticket); err != nil {
		return fmt.Errorf("the hubs did not take the standby's share: %w", err)
	}
	return nil
}

// forget erases the share. s may be nil.
func (s *newStandby) forget() {
	if s != nil {
		clear(s.share[:])
	}
}

// foundStandby gives a new circle its standby, if the organisation's policy is to. The home has been written.
// The hubs hear of the join at the first start.
func (h *home) foundStandby(ctx context.Context, e *entrance, keys *identity.Keys, log *circle.Log, phrase string) (made bool, err error) {
	if e.hubs.List == nil {
		return false, nil
	} else if e.unheard {
		return false, errors.New("too few hubs answered to say whether the organisation has rescues")
	}
	by := signer.Plain(phrase, h.Rand)
	defer by.Close()
	owner, err := by.Key()
	if err != nil {
		return false, err
	}
	s, err := h.draftStandby(ctx, e.hubs.List(), keys, log, owner, by)
	defer s.forget()
	if errors.Is(err, ErrNoRescues) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := s.reserve(ctx, log); err != nil {
		return false, err
	}
	if log, err = log.Merge(s.join); err == nil {
		err = sidecar.WriteLog(h.Disk, log)
	}
	return err == nil, err
}

// evictAll signs the evictions of some keys, each following the last, and returns the log with them. It stores nothing.
func (h *home) evictAll(log *circle.Log, targets []circle.Device, member ed25519.PrivateKey, owner org.Key, by signer.Authority) (*circle.Log, error) {
	for _, target := range targets {
		draft, err := log.Evict(target.ID, circle.IDOf(member), owner)
		if err == nil {
			err = h.sign(draft, member, by)
		}
		if err == nil {
			log, err = log.Add(draft)
		}
		if err != nil {
			return nil, err
		}
	}
	return log, nil
}

// draftStandby is the home's, for a running device.
func (o *Owner) draftStandby(ctx context.Context, log *circle.Log, owner org.Key, by signer.Authority) (*newStandby, error) {
	hub := o.d.Hub()
	if hub == nil && log.Enrolment() != nil {
		return nil, errOffline
	} else if hub == nil {
		return nil, ErrNoRescues
	}
	return o.d.home.draftStandby(ctx, hub.Hubs(), o.d.keys.Load(), log, owner, by)
}

// StandbyOn makes a standby, in place of any others. After an error the log is as it was.
func (o *Owner) StandbyOn(ctx context.Context, phrase string) (Change, error) {
	return o.replaceStandbys(ctx, phrase, func(before, emptied *circle.Log, owner org.Key, by signer.Authority) ([][]byte, error) {
		s, err := o.draftStandby(ctx, emptied, owner, by)
		defer s.forget()
		if err != nil {
			return nil, err
		}
		if old := o.d.replica.MayBeBefore04(); len(old) > 0 && !before.HasStandby() {
			names := make([]string, len(old))
			for i, id := range old {
				names[i] = text.Safe(before.Label(id))
			}
			return nil, fmt.Errorf("%s %w", strings.Join(names, " or "), ErrTooOldForStandby)
		}
		return s.join, s.reserve(ctx, before)
	})
}

// StandbyOff evicts every standby. It needs no network.
func (o *Owner) StandbyOff(ctx context.Context, phrase string) (Change, error) {
	return o.replaceStandbys(ctx, phrase, func(_, _ *circle.Log, _ org.Key, _ signer.Authority) ([][]byte, error) { return nil, nil })
}

// standbyLosses says what would be lost with the standbys, if some devices went too. While
// this device awaits its folder, no member that has come in by way of a rescue is known to have it.
func (o *Owner) standbyLosses(log *circle.Log, going ...circle.DeviceID) []string {
	awaits := o.d.replica.Status().AwaitsFolder
	risk := stakes.Eviction{Standby: len(log.Serving()) > 0}
	for _, d := range log.Members() {
		if !slices.Contains(going, d.ID) && (!awaits || !log.Rescued(d.ID)) {
			risk.Staying++
		}
	}
	return risk.Losses()
}

// checkStandbysMayGo refuses while only they can get the folder.
func (o *Owner) checkStandbysMayGo(log *circle.Log) error {
	if losses := o.standbyLosses(log); len(losses) > 0 {
		return fmt.Errorf("%w. %s To get them, stop this device and run the rescue again, with the time at which you last had the lost one. "+
			"To give them up, run `lockbox rescue --empty` first", ErrLastStandby, strings.Join(losses, " "))
	}
	return nil
}

// replaceStandbys stores the evictions of all the standbys, and the records that next returns, in one step.
func (o *Owner) replaceStandbys(ctx context.Context, phrase string, next func(before, emptied *circle.Log, owner org.Key, by signer.Authority) ([][]byte, error)) (Change, error) {
	by, err := o.signers.Authority(phrase, o.d.home.Rand)
	if err != nil {
		return Change{}, err
	}
	defer by.Close()
	o.gather(ctx)
	before := o.d.Log()
	member, owner, err := o.authority(before, by)
	if err != nil {
		return Change{}, err
	}
	if err := o.checkStandbysMayGo(before); err != nil {
		return Change{}, err
	}
	emptied, err := o.d.home.evictAll(before, before.Standbys(), member, owner, by)
	if err != nil {
		return Change{}, err
	}
	more, err := next(before, emptied, owner, by)
	if err != nil {
		return Change{}, err
	}
	records := append(emptied.Since(before.Heads()), more...)
	if err := o.store(records); err != nil {
		return Change{}, err
	}
	change := o.spread(ctx)
	change.Already = len(records) == 0
	return change, nil
}
