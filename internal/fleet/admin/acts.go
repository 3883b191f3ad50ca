package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/wire"
)

// actsDir has a file for each act that too few hubs have recorded.
const actsDir = "acts"

// An Act is something that an admin does without a notice or a membership record, which the feed tells of by itself.
// Each text is empty or a name: up to 255 bytes, with no control characters.
type Act struct {
	Action string // such as "token.add"
	Target string // empty for the fleet
	Detail string
	// At is when it was done, if not now. An act that is recorded again with the same time is told once.
	At time.Time
}

// Record puts an act in the feed. It fails only if the act is malformed or cannot be saved:
// the home keeps it until two hubs have it.
func (f *Feed) Record(ctx context.Context, act Act) error { return f.pool.record(ctx, act) }

func (p *hubPool) record(ctx context.Context, act Act) error {
	at := cmp.Or(act.At, time.Now())
	e := event.Event{
		ID: event.IDOf(p.self.cert.Name, at.UnixNano(), act.Action, act.Target, act.Detail), Time: at.Unix(),
		Action: act.Action, Target: act.Target, Detail: act.Detail,
	}
	if err := e.CheckAct(); err != nil {
		return err
	}
	home, name := p.self.home.dir, fmt.Sprintf("%020d-%x", time.Now().UnixNano(), e.ID)
	if err := errors.Join(home.Mkdir(actsDir), home.SyncDir("."), disk.WriteFile(home, actsDir+"/"+name, must.Get(cbor.Marshal(e)))); err != nil {
		return fmt.Errorf("record the act %s: %w", act.Action, err)
	}
	p.offerActs(ctx, []string{name})
	return nil
}

// deliverActs offers those that are still waiting. The next call makes up for a failure.
func (p *hubPool) deliverActs(ctx context.Context) {
	names, _ := p.self.home.dir.List(actsDir)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TempSuffix) })
	for batch := range slices.Chunk(names, refillBatch) {
		if !p.offerActs(ctx, batch) {
			return
		}
	}
}

// offerActs tries three hubs at a time, chosen as a circle's keepers are, and reports whether enough took the acts.
func (p *hubPool) offerActs(ctx context.Context, names []string) bool {
	ctx, cancel := context.WithTimeout(ctx, hubWait)
	defer cancel()
	home, m := p.self.home.dir, &wire.Acts{}
	names = slices.DeleteFunc(names, func(name string) bool {
		var e event.Event
		data, err := disk.ReadFile(home, actsDir+"/"+name)
		if err != nil { // Another process may have delivered it.
			return true
		} else if cbor.Unmarshal(data, &e) != nil || e.CheckAct() != nil {
			e = event.Event{ID: event.IDOf([]byte(name)), Action: "act.lost", Detail: "it was damaged before a hub had it"}
		}
		m.Acts = append(m.Acts, e)
		return false
	})
	list, links := p.roster()
	if len(names) == 0 || links == nil {
		return links != nil
	}
	need := quorum(list)
	for places := range slices.Chunk(keepers.Order(list, sha256.Sum256([]byte(names[0]))), keepers.Count) {
		var team []*hubLink
		for _, place := range places {
			team = append(team, links[place])
		}
		replies, _ := round(ctx, team, everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
			return wire.Call[wire.Done](ctx, hub, m)
		})
		if need -= len(replies); need <= 0 {
			for _, name := range names {
				_ = home.Remove(actsDir + "/" + name) // One that is sent again is still told once.
			}
			return true
		}
	}
	return false
}
