package unlock

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

const (
	runsFile = "runs"
	// maxEnded bounds the file, and maxInLock keeps a share.Locked within share.MaxTicket.
	maxEnded  = 1024
	maxInLock = 64
)

// A run is one start of the device, with the hubs that may take it to be under way.
type run struct {
	_    struct{} `cbor:",toarray"`
	Name share.Run
	Hubs []org.Key
	// Unended is set only on the disk. Name is then the seed from which nameAt gives the name.
	Unended bool
}

// nameAt gives a run's name only in the place where it began. Anywhere else it gives one that ends nothing.
func nameAt(place string, seed share.Run) share.Run {
	if place == "" {
		return share.NewRun()
	}
	sum := sha256.Sum256(append(seed[:], place...))
	return share.Run(sum[:])
}

// Runs tells the keepers when a device starts and ends. The end of a run stays on the disk until
// each has heard of it. The name of one that is under way is never on the disk, so no image can end it.
// It is safe for concurrent use.
type Runs struct {
	home disk.FS
	seed share.Run

	mu      sync.Mutex
	ended   []run // the oldest first
	current run   // zero once it has ended
	told    []org.Key
}

// BeginRun reads the ends that are owed. Without them, admins are told "unknown". A run that
// was killed in the same place is over too. No two runs at once may have one place, unless it is empty.
func BeginRun(home disk.FS, place string) *Runs {
	seed := share.NewRun()
	r := &Runs{home: home, seed: seed, current: run{Name: nameAt(place, seed)}}
	if data, err := disk.ReadFile(home, runsFile); err != nil || cbor.Unmarshal(data, &r.ended) != nil {
		r.ended = nil
	}
	for i, old := range r.ended {
		if old.Unended {
			r.ended[i] = run{Name: nameAt(place, old.Name), Hubs: old.Hubs}
		}
	}
	return r
}

// save writes the ends that are owed and one more run, and returns them.
func (r *Runs) save(last run) []run {
	runs := append(slices.Clone(r.ended[max(0, len(r.ended)+1-maxEnded):]), last)
	_ = disk.WriteFile(r.home, runsFile, must.Get(cbor.Marshal(runs))) // The word of the lock has the ends too.
	return runs
}

// Tell reports whether every hub now knows what it should.
func (r *Runs) Tell(ctx context.Context, h Hubs, key ed25519.PrivateKey) bool {
	hubs, m := r.owed(h.List(), h.Home)
	failed := h.tellRuns(ctx, key, hubs, m)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, hub := range hubs {
		if !slices.Contains(failed, hub) {
			r.settle(hub.Key, m.Ended)
		}
	}
	return failed == nil
}

// owed returns the hubs to tell, and what.
func (r *Runs) owed(list *org.HubList, home share.Home) (hubs []org.Hub, m wire.Runs) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept, before := keepers.Of(list, home.Circle), len(r.current.Hubs)
	for _, hub := range list.Hubs {
		begins := r.current.Name != share.Run{} && slices.Contains(kept, hub) && !slices.Contains(r.told, hub.Key)
		if begins && !slices.Contains(r.current.Hubs, hub.Key) {
			r.current.Hubs = append(r.current.Hubs, hub.Key)
		}
		if begins || slices.ContainsFunc(r.ended, func(old run) bool { return slices.Contains(old.Hubs, hub.Key) }) {
			hubs = append(hubs, hub)
		}
	}
	r.ended = slices.DeleteFunc(r.ended, func(old run) bool { return !slices.ContainsFunc(old.Hubs, list.IsHub) })
	if len(r.current.Hubs) > before {
		r.save(run{Name: r.seed, Hubs: r.current.Hubs, Unended: true})
	}
	return hubs, wire.Runs{Circle: home.Circle, Ended: names(r.ended), Current: r.current.Name}
}

func (r *Runs) settle(hub org.Key, ended []share.Run) {
	if slices.Contains(r.current.Hubs, hub) {
		r.told = append(r.told, hub)
	}
	for i, old := range r.ended {
		if slices.Contains(ended, old.Name) {
			r.ended[i].Hubs = slices.DeleteFunc(old.Hubs, func(other org.Key) bool { return other == hub })
		}
	}
	r.ended = slices.DeleteFunc(r.ended, func(old run) bool { return len(old.Hubs) == 0 })
}

// Retell has the next Tell include some keepers that may have lost their records.
func (r *Runs) Retell(hubs []org.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.told = slices.DeleteFunc(r.told, func(hub org.Key) bool { return slices.Contains(hubs, hub) })
}

// End ends the current run, and returns the latest ends that a hub may have missed.
func (r *Runs) End() []share.Run {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current.Hubs != nil {
		r.ended = r.save(r.current)
	}
	r.current = run{}
	return names(r.ended[max(0, len(r.ended)-maxInLock):])
}

func names(runs []run) (all []share.Run) {
	for _, r := range runs {
		all = append(all, r.Name)
	}
	return all
}
