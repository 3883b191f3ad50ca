package device

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/invite"
	"lockbox/internal/storage/identity"
)

func wantErr(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func wantText(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want an error with %q", err, text)
	}
}

func TestDevicesFindEachOtherAfterRestarts(t *testing.T) {
	c := newCircle(t, "a", "b", "c")
	c[0].put("note", "one", replica.All)
	for _, n := range c {
		n.down()
	}
	settle(c[1].up(), c[2].up())
	c[1].put("note", "two", replica.Synced)
	c[0].up().reads("note", "two")
}

func TestMistakesLoseNothing(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	b.put("note", "kept", replica.Synced)
	epoch := a.Log().Epoch()

	_, err := Start(b.cfg)
	wantErr(t, err, ErrInUse)
	_, _, err = Refound(b.cfg, "b", nil)
	wantErr(t, err, ErrInUse)
	_, err = Start(newNode(t).cfg)
	wantErr(t, err, ErrNoDevice)

	other, _ := circle.NewPhrase(rand.Reader)
	for phrase, want := range map[string]error{other: circle.ErrWrongPhrase, "nonsense": circle.ErrMistyped} {
		_, err = a.Owner().Invite(phrase)
		wantErr(t, err, want)
		_, err = a.Owner().Evict(a.ctx(), b.ID(), phrase)
		wantErr(t, err, want)
		_, err = a.Owner().ProposePhrase(a.ctx(), phrase)
		wantErr(t, err, want)
	}

	b.down()
	_, _, err = Init(b.cfg, "b", nil)
	wantText(t, err, "already in a circle")
	for _, keepKey := range []bool{false, true} {
		_, err = Join(b.ctx(), b.cfg, a.invite(), "b", keepKey)
		wantErr(t, err, invite.ErrMember)
	}
	_, err = Join(b.ctx(), b.cfg, newNode(t).init("stranger", nil).invite(), "b", false)
	wantText(t, err, "another circle")
	locked := b.cfg
	locked.Secret = identity.RawKey([32]byte{2})
	_, _, err = Refound(locked, "b", nil)
	wantErr(t, err, identity.ErrLocked)

	keys, aside := filepath.Join(b.cfg.Home, identity.KeysFile), filepath.Join(t.TempDir(), "keys")
	b.check(os.Rename(keys, aside))
	_, _, err = Init(b.cfg, "b", nil)
	wantText(t, err, "restore that file")
	b.check(os.Rename(aside, keys))

	a.down()
	b.up().reads("note", "kept")
	if b.Log().Epoch() != epoch || a.Log().Epoch() != epoch {
		t.Error("the log changed")
	}
}

func TestEvictionWarnsAndSpreads(t *testing.T) {
	c := newCircle(t, "a", "lost")
	a, lost := c[0], c[1]
	child := newNode(t).join(lost, "child", false)
	lost.put("note", "by lost", replica.Synced)
	settle(a, lost, child)

	plan, err := a.Owner().PlanEviction(a.ctx(), lost.ID())
	a.check(err)
	warnings := strings.Join(plan.Warnings, "\n")
	if len(plan.Sponsored) != 1 || plan.Reached != 1 || !strings.Contains(warnings, "admitted child") || !strings.Contains(warnings, "restore --device") {
		t.Errorf("plan: %+v", plan)
	}
	first := a.evict(lost)
	a.check(a.WaitRewrapped(a.ctx()))
	if s := child.Status(); s.Log.Live(lost.ID()) || s.StaleEnvelopes > 0 {
		t.Errorf("after the wait: %+v", s)
	}
	if again := a.evict(lost); again.Epoch != first.Epoch || !slices.Equal(again.Holders, []circle.DeviceID{child.ID()}) {
		t.Errorf("evicting again: %+v", again)
	}
	lost.awaitState(circle.Evicted)
	_, err = lost.Owner().Invite(lost.phrase)
	wantErr(t, err, circle.ErrNotMember)
}

func TestEvictedDeviceReturnsWithItsFiles(t *testing.T) {
	for name, keepKey := range map[string]bool{"new key": false, "kept key": true} {
		t.Run(name, func(t *testing.T) {
			c := newCircle(t, "a", "b")
			a, b := c[0], c[1]
			a.put("shared", "before", replica.Synced)
			a.down()
			b.put("only here", "unsynced", replica.Saved)
			oldID := b.down().ID()
			a.up().evict(b) // b never hears of it
			b.join(a, "b", keepKey)
			a.reads("only here", "unsynced")
			b.eventually("dropped its old key", func() bool { return len(b.keysOnDisk().OldKEM) == 0 })
			if (b.ID() == oldID) != keepKey {
				t.Errorf("id %v, was %v", b.ID(), oldID)
			}
			// With a new key, two devices have the name.
			if found, err := a.Find("b"); (err == nil) != keepKey || keepKey && found.ID != b.ID() {
				t.Errorf("Find = %v, %v", found.ID, err)
			}
			a.down()
			b.down().up().reads("shared", "before")
			b.reads("only here", "unsynced")
		})
	}
}

func TestLeaveHandsOverFilesAndThenDestroysTheKey(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0].down(), c[1]
	b.put("note", "last words", replica.Saved)
	b.eventually("was alone", func() bool { return b.Status().PeersOnline == 0 })
	_, err := b.Owner().Leave(b.ctx())
	wantErr(t, err, ErrAlone)

	settle(a.up(), b)
	_, err = b.Owner().Leave(b.ctx())
	b.check(err)
	b.eventually("destroyed its key", func() bool { return b.keysOnDisk().Sign == nil })
	if a.Log().Live(b.ID()) {
		t.Error("the key went before the leave was known")
	}
	b.down().up().awaitState(circle.Left)
	a.reads("note", "last words")

	_, err = Join(b.ctx(), b.down().cfg, a.invite(), "b", true)
	wantErr(t, err, ErrKeyDestroyed)
	b.join(a, "b", false).reads("note", "last words")
}

func TestRemovedHomeFoundsANewCircleWithItsFiles(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	a.put("dir/note", "kept", replica.Synced)
	a.evict(b)
	b.awaitState(circle.Evicted)
	b.down().init("fresh", nil).reads("dir/note", "kept")
	newNode(t).join(b, "c", false).reads("dir/note", "kept")

	var err error
	_, a.phrase, err = Refound(a.down().cfg, "a", nil)
	a.check(err)
	newNode(t).join(a.up(), "d", false).reads("dir/note", "kept")
}

func TestReplacedPhraseStopsWorkingEverywhere(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	proposal, err := a.Owner().ProposePhrase(a.ctx(), a.phrase)
	a.check(err)
	_, err = a.Owner().ConfirmPhrase(a.ctx(), proposal.ID)
	a.check(err)
	settle(a, b)
	_, err = b.Owner().Invite(b.phrase)
	wantErr(t, err, circle.ErrWrongPhrase)
	b.phrase = proposal.Phrase
	newNode(t).join(b, "c", false).awaitState(circle.Member)
	_, _, err = a.Owner().ForgotPhrase(a.ctx(), "")
	wantText(t, err, "no admin")
}

func TestDeviceStopsWhenItsStoreVanishes(t *testing.T) {
	c := newCircle(t, "a", "b")
	a, b := c[0], c[1]
	a.put("note", "refilled", replica.Synced)
	b.check(os.Rename(filepath.Join(b.cfg.Home, storeDir), filepath.Join(t.TempDir(), "gone")))
	b.eventually("stopped", func() bool { return b.Err() != nil })
	wantText(t, b.Err(), "vanished")
	_ = b.Close() // it may report the disk again
	b.up().reads("note", "refilled")
}

// stuck is a disk that will not give up its files once it has been told so.
type stuck struct {
	disk.FS
	on atomic.Bool
}

var errStuck = errors.New("the file is in use")

func (s *stuck) Rename(from, to string) error {
	if s.on.Load() && strings.HasSuffix(to, ".seg") {
		return errStuck
	}
	return s.FS.Rename(from, to)
}

func TestWaitFailsIfTheRewrapStopsTheDevice(t *testing.T) {
	c := newCircle(t, "a", "lost")
	a, lost := c[0], c[1]
	a.put("note", "wrapped for both", replica.Synced)
	home := &stuck{FS: disk.Dir(a.down().cfg.Home)}
	a.cfg.Disk = home
	a.up()
	home.on.Store(true)
	_, _ = a.Owner().Evict(a.ctx(), lost.down().ID(), a.phrase) // the disk may fail before it answers
	wantErr(t, a.WaitRewrapped(a.ctx()), errStuck)
}
