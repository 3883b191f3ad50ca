package sidecar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"reflect"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/cache"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/store"
)

var tenure = [8]byte{1}

func newHome(t *testing.T) disk.FS {
	home := disk.Dir(t.TempDir())
	must.Get(0, store.Prepare(home, tenure))
	return home
}

func newSigner() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func newKEM() hpke.PrivateKey { return must.Get(hpke.MLKEM768X25519().GenerateKey()) }

func TestEitherCopyOfTheLogMakesGoodTheOther(t *testing.T) {
	a, b, owner := newSigner(), newSigner(), newSigner()
	old := must.Get(circle.New(a, "a", newKEM().PublicKey().Bytes(), owner, nil))
	join := must.Get(old.Join(circle.IDOf(b), "b", newKEM().PublicKey().Bytes(), circle.IDOf(a), [32]byte(circle.IDOf(owner))))
	log := must.Get(old.Add(join, b, a, owner))
	both := []string{LogName, logCopyName(tenure)}
	for _, name := range both {
		for fault, data := range map[string][]byte{"old": old.Marshal(), "damaged": []byte("x"), "missing": nil} {
			home := newHome(t)
			reserve := must.Get(store.OpenReserve(home))
			must.Get(0, WriteLog(home, log))
			must.Get(0, WriteLogs(home, tenure, reserve, log))
			if must.Get(0, disk.Remove(home, name)); data != nil {
				must.Get(0, disk.WriteFile(home, name, data))
			}
			if got, err := RecoverLog(home, tenure, log.ID(), reserve, nil); err != nil || got.Epoch() != log.Epoch() {
				t.Fatalf("with %s %s, the log is not recovered: %v", name, fault, err)
			}
			for _, other := range both {
				if got, err := readLog(home, other, log.ID(), nil); err != nil || got.Epoch() != log.Epoch() {
					t.Errorf("with %s %s, %s is left behind: %v", name, fault, other, err)
				}
			}
		}
	}
}

func TestPinsAreStaleUnlessSealedUnderTheNewestKey(t *testing.T) {
	home, first, second := newHome(t), newKEM(), newKEM()
	want := func(when string, pins cache.Pins, stale bool, keys ...hpke.PrivateKey) {
		t.Helper()
		if got, gotStale, err := ReadPins(home, keys); err != nil || gotStale != stale || !reflect.DeepEqual(got, pins) {
			t.Errorf("%s: %v, stale %t, %v", when, got, gotStale, err)
		}
	}
	want("with no file", nil, false, first)
	object := cache.Object{7}
	must.Get(0, disk.WriteFile(home, format2Pins, object[:]))
	want("in format 2", cache.Pins{{{Object: object}}}, true, first)

	pins := cache.Pins{}.With("secret", object)
	sealed := must.Get(SealPins(pins, first, rand.Reader))
	if must.Get(0, WritePins(home, sealed)); bytes.Contains(sealed, []byte("secret")) {
		t.Error("a name is stored in the clear")
	} else if _, err := disk.ReadFile(home, format2Pins); err == nil {
		t.Error("the file of format 2 is left")
	}
	want("under the newest key", pins, false, first)
	want("under an earlier key", pins, true, second, first)
	if _, _, err := ReadPins(home, []hpke.PrivateKey{second}); !errors.Is(err, ErrPinsUnreadable) {
		t.Errorf("under another key: %v", err)
	}
}

func TestExceptionsSurviveAnyOneDamagedByte(t *testing.T) {
	home, dir := newHome(t), store.IndexDir(tenure)
	e := Exceptions{causal.SetOf(causal.Dot{Seq: 1}), causal.SetOf(causal.Dot{Seq: 2}), causal.SetOf(causal.Dot{Seq: 3}), causal.SetOf(causal.Dot{Seq: 4})}
	must.Get(0, WriteCheckpoints(home, dir, nil, e))
	data := must.Get(disk.ReadFile(home, checkpointsName(dir)))
	for i := range data {
		damaged := bytes.Clone(data)
		damaged[i] ^= 0x40
		must.Get(0, disk.WriteFile(home, checkpointsName(dir), damaged))
		if _, got, err := ReadCheckpoints(home, dir, circle.ID{}); err != nil || !reflect.DeepEqual(got, e) {
			t.Fatalf("with byte %d damaged: %v, %v", i, got, err)
		}
	}
}
