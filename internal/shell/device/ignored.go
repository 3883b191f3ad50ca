package device

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
	"lockbox/internal/shell/runner"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/store"
)

// ignoredDir is laid out as a home, of a circle that has one member and no network.
// It is outside the store, which may be deleted and refilled.
const ignoredDir = "ignored"

// ruledFile is empty, and says that the folder has had ignore rules. It too outlasts the store.
const ruledFile = "ruled"

// ignoredPause spaces the background work on ignored files.
const ignoredPause = 3 * time.Second

func (h *home) isRuled() bool {
	_, err := disk.ReadFile(h.Disk, ruledFile)
	return !errors.Is(err, fs.ErrNotExist)
}

// ignoredFiles runs the replica of the files that stay on this device. Its keys are
// sealed under the device's own, and are sent nowhere. So an eviction leaves nothing
// there to rewrap, and the files outlast any change of circle. When the device gets new
// keys, so does this replica: it founds a new circle, and takes its files along.
type ignoredFiles struct {
	*ignored.Store
	d       *Device
	mode    mode
	runner  *runner.Runner[replica.Job]
	changed chan struct{}
	// unopened is why an export goes without the ignored files.
	unopened error
	// stored is what the file of keys has, and is nil until there is one.
	stored atomic.Pointer[sealedKeys]
}

// sealedKeys are keys, and the secret that has last opened or sealed their file.
type sealedKeys struct {
	keys   identity.Keys
	secret identity.Secret
}

func ignoredSecret(keys *identity.Keys) identity.Secret {
	return identity.RawKey([32]byte(keys.LocalKey("ignored")))
}

func (g *ignoredFiles) disk() disk.FS { return disk.Sub(g.d.home.Disk, ignoredDir) }

func (g *ignoredFiles) open(d *Device, m mode) error {
	g.d, g.mode, g.changed = d, m, make(chan struct{}, 1)
	var private *replica.Replica
	keys, stale, err := g.loadKeys()
	if err == nil && stale && m != exporting {
		if err := replica.Mend(g.config(keys), disk.Sub(disk.CopyOnWrite(disk.Dir(d.home.Home)), ignoredDir)); store.IsFull(err) {
			return fmt.Errorf("repair the ignored files before they get new keys (free some space, and start again): %w", err)
		} else if err != nil {
			d.home.Logger.Warn("cannot check the ignored files before they get new keys", "error", err)
		}
		// With the directory moved away, this start would erase the only key that opens it.
		if keys, err = g.found(keys); err != nil {
			return fmt.Errorf("put the ignored files under this device's new keys (they are safe: if the disk is full, free some space and start again): %w", err)
		}
	}
	if err == nil && keys != nil {
		private, err = g.start(keys)
	}
	if err != nil && m == exporting { // The synced files can still be had.
		g.unopened = fmt.Errorf("the ignored files are left out, since %s/ in the home cannot be opened: %w", ignoredDir, err)
	} else if err != nil {
		return fmt.Errorf("open the ignored files in %s/ (to start without them, move that out of the home): %w", ignoredDir, err)
	}
	if g.Store = ignored.New(d.replica, private, g.create); d.home.isRuled() {
		g.ExpectRules()
	}
	d.replica.SetIgnored(uint32(g.work()))
	return nil
}

// loadKeys returns nil if nothing has been ignored yet. Stale keys are sealed under one
// of the device's earlier keys, which a thief may have.
func (g *ignoredFiles) loadKeys() (keys *identity.Keys, stale bool, err error) {
	var secrets []identity.Secret
	for _, kem := range g.d.keys.Load().KEMs() {
		secrets = append(secrets, ignoredSecret(&identity.Keys{KEM: kem}))
	}
	for i, secret := range secrets {
		if keys, err = identity.Load(g.disk(), identity.KeysFile, secret); err == nil {
			g.stored.Store(&sealedKeys{*keys, secret})
		}
		if stale = i > 0; !errors.Is(err, identity.ErrLocked) {
			break
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		var stored bool
		if stored, err = store.HasSegments(g.disk()); stored {
			err = fmt.Errorf("their keys are missing: put %s/%s back from a backup", ignoredDir, identity.KeysFile)
		}
		return nil, false, err
	}
	if err == nil && (stale || g.mode == exporting) {
		g.d.home.adoptSpares(g.disk(), keys, secrets...)
	}
	return keys, stale, err
}

func (g *ignoredFiles) create() (*replica.Replica, error) {
	if g.unopened != nil {
		return nil, g.unopened
	}
	keys, err := g.found(nil)
	if err != nil {
		return nil, err
	}
	return g.start(keys)
}

// found makes the circle of one. old, unless nil, opens what is stored already.
func (g *ignoredFiles) found(old *identity.Keys) (*identity.Keys, error) {
	h := g.d.home
	keys, err := identity.Generate(h.Rand, g.d.name)
	if err != nil {
		return nil, err
	}
	owner, err := identity.Generate(h.Rand, "") // Nobody ever joins or is evicted, so this key is not kept.
	if err != nil {
		return nil, err
	}
	log, err := circle.NewAt(h.Now().Unix(), keys.Sign, keys.Name, keys.KEM.PublicKey().Bytes(), owner.Sign, nil)
	if err != nil {
		return nil, err
	}
	if keys.Circle = log.ID(); old != nil {
		keys.OldKEM = old.KEMs()
		keys.Succeed(old)
	}
	// The keys go last, so a crash before that leaves a directory that is made again.
	for _, step := range []func() error{
		func() error { return h.Disk.Mkdir(ignoredDir) },
		func() error { return h.Disk.SyncDir(".") },
		func() error { return replica.Create(g.disk(), keys.Tenure, log) },
		func() error {
			if old == nil {
				return nil
			}
			return keys.KeepSpare(g.disk(), store.IndexDir(keys.Tenure), ignoredSecret(g.d.keys.Load()))
		},
		func() error { return g.save(keys) },
	} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("make the store of ignored files: %w", err)
		}
	}
	_ = removeSpares(g.disk(), store.IndexDir(keys.Tenure)) // The device's old keys open those. Otherwise they go with their indexes.
	return keys, nil
}

func (g *ignoredFiles) save(keys *identity.Keys) error {
	secret := ignoredSecret(g.d.keys.Load())
	err := keys.Save(g.disk(), identity.KeysFile, secret)
	if err == nil {
		g.stored.Store(&sealedKeys{*keys, secret})
	}
	return err
}

func (g *ignoredFiles) config(keys *identity.Keys) replica.Config {
	h := g.d.home
	return replica.Config{
		Disk: g.disk(), Home: h.Disk, Circle: keys.Circle, Tenure: keys.Tenure, Sign: keys.Sign, KEM: keys.KEMs(), Former: keys.FormerIDs(),
		Now: h.Now, Rand: h.Rand, Retention: folder.Retention{Age: folder.None, Bytes: folder.None},
		Salvage: g.mode == exporting, Offline: true,
	}
}

func (g *ignoredFiles) start(keys *identity.Keys) (*replica.Replica, error) {
	h, cfg, jobs := g.d.home, g.config(keys), runner.New(replica.JobCount)
	cfg.Wake = jobs.Wake
	r, err := replica.Open(cfg)
	if err != nil {
		return nil, err
	}
	if g.runner = jobs; g.mode == exporting {
		if err := r.ShowEarlierTenures(); err != nil { // The rest can still be had.
			h.Logger.Warn("cannot read the ignored files from before this device got new keys", "error", err)
		}
		return r, nil
	}
	jobs.Start(r)
	r.DialsSettled()
	r.Watch(func(folder.DirID, string) { pace.Poke(g.changed) })
	// Until the files are under the new keys they do not show, and a save at one of their
	// paths could be shared. If the disk is too full for that, a later start does it.
	if len(keys.OldKEM) > 0 && r.Ready(g.d.ctx) == nil && !r.Status().Returning {
		keys.OldKEM = nil
		if err := g.save(keys); err != nil {
			h.Logger.Warn("cannot erase the old keys of the ignored files yet", "error", err)
		}
	}
	return r, nil
}

// remember writes ruledFile once that is true, unless the device stops first.
func (g *ignoredFiles) remember() {
	select {
	case <-g.d.ctx.Done():
	case <-g.OnRuled():
	}
	for h := g.d.home; g.Ruled() && !h.isRuled() && store.Touch(h.Disk, ruledFile) != nil; {
		select {
		case <-g.d.ctx.Done():
			return
		case <-time.After(ignoredPause): // The disk may be full.
		}
	}
}

// tell keeps the members' count of the ignored files current, until the device stops.
func (g *ignoredFiles) tell() {
	g.remember() // No file is ignored before that.
	for done := g.d.ctx.Done(); ; {
		select {
		case <-done:
			return
		case <-g.changed:
		}
		select {
		case <-done:
			return
		case <-time.After(ignoredPause):
			g.d.replica.SetIgnored(uint32(g.work()))
		}
	}
}

// IgnoreReport says where the folder is at odds with its ignore rules.
func (d *Device) IgnoreReport() ignored.Report { return d.ignored.Report() }

// err returns why the replica has stopped, if it has.
func (g *ignoredFiles) err() error {
	if r := g.Private(); r != nil && r.Err() != nil {
		return fmt.Errorf("the store of ignored files: %w", r.Err())
	}
	return nil
}

func (g *ignoredFiles) close() error {
	if g.Store == nil || g.Private() == nil {
		return nil
	}
	g.runner.Stop()
	return g.Private().Close()
}

// IgnoredWork counts the ignored files, but for what programs leave in their units, such as git's COMMIT_EDITMSG.
func (d *Device) IgnoredWork() int { return d.ignored.work() }

func (g *ignoredFiles) work() int {
	scratch := g.CountScratch()
	return max(0, g.Count()-scratch)
}
