package cli

import (
	"context"
	"errors"
	"time"

	"lockbox/internal/front/api"
	"lockbox/internal/front/web"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/unlock"
)

// pageCheck is how often a waiting rescue repeats its answer, and so finds out that the page's process has gone.
const pageCheck = 2 * time.Second

// errWhichAreLost ends a rescue that has been approved, so that the page can ask. The next run has the same approval.
var errWhichAreLost = errors.New("the page has yet to say which devices are lost")

func (r *errand) rescue(ctx context.Context) error {
	if err := findHub(ctx, r.Org); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	changes, told := make(chan web.Waiting), make(chan struct{})
	defer func() { stop(); <-told }()
	go func() {
		defer close(told)
		defer stop()
		r.tellWaiting(ctx, changes)
	}()
	survivePipe()
	done, err := device.Rescue{
		Host: r.Org, User: r.User, Name: r.Name, Phrase: r.Phrase, Lost: r.lost,
		Progress: func(p unlock.Progress) {
			select {
			case changes <- web.Waiting{Code: p.Code, Approved: p.Approved, Lapsed: p.Lapsed, Short: p.Short}:
			case <-ctx.Done():
			}
		},
	}.Run(ctx, r.cfg)
	if err == nil {
		r.outcome.Notes = append(r.outcome.Notes, cautionsOf(done)...)
	}
	if done.NoStandby != nil {
		r.outcome.Notes = append(r.outcome.Notes, api.NoStandby(done.NoStandby))
	}
	if done.PhraseKnown {
		r.outcome.Notes = append(r.outcome.Notes, phraseKnown)
	}
	return explainRescue(err)
}

// tellWaiting returns when ctx ends, or nobody reads the answers.
func (r *errand) tellWaiting(ctx context.Context, changes <-chan web.Waiting) {
	for now := (web.Waiting{}); r.answers.Encode(web.Outcome{Waiting: &now}) == nil; {
		select {
		case now = <-changes:
		case <-time.After(pageCheck):
		case <-ctx.Done():
			return
		}
	}
}

func (r *errand) lost(log *circle.Log, self circle.DeviceID, now time.Time) (map[circle.DeviceID]time.Time, error) {
	since := map[circle.DeviceID]time.Time{}
	for _, d := range mayBeLost(log, self, now) {
		id := d.ID.String()
		r.outcome.Devices = append(r.outcome.Devices, api.Device{ID: id, Name: d.Name, Label: log.Label(d.ID), State: d.State.String(), Joined: log.Joined(d.ID)})
		if at, lost := r.Lost[id]; lost {
			since[d.ID] = at
		}
	}
	if r.Lost == nil && r.outcome.Devices != nil {
		return nil, errWhichAreLost
	}
	return since, nil
}
