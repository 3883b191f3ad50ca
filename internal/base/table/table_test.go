package table

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/test/sim/simdisk"
)

// A twin is a table beside a map that is given the same changes.
type twin struct {
	*testing.T
	*Table
	rng   *rand.Rand
	disk  *simdisk.Disk
	rows  map[string]string
	saves []map[string]string // by the state that each was saved with
	acked int                 // the last that succeeded
}

func newTwin(t *testing.T, seed uint64) *twin {
	w := &twin{T: t, rng: rand.New(rand.NewPCG(seed, 0)), saves: []map[string]string{{}}}
	w.disk = simdisk.New(w.rng)
	fsys := w.disk.Mount()
	must.Get(0, errors.Join(fsys.Mkdir("d"), fsys.SyncDir(".")))
	w.reopen()
	return w
}

func (w *twin) config() Config {
	return Config{Disk: w.disk.Mount(), Path: "d/t", Key: [32]byte{1}, Rand: rand.NewChaCha8([32]byte{byte(len(w.saves))})}
}

// reopen requires the rows and state of one save, no older than the last that succeeded.
func (w *twin) reopen() {
	w.Helper()
	table, state, err := Open(w.config())
	if err != nil || len(state) < w.acked {
		w.Fatalf("opened save %d with %v, though %d had succeeded", len(state), err, w.acked)
	}
	w.Table, w.rows = table, maps.Clone(w.saves[len(state)])
	w.check("", "")
}

func (w *twin) key() string { return fmt.Sprintf("%c%d", 'a'+w.rng.IntN(3), w.rng.IntN(3000)) }

func (w *twin) change(n int) {
	for range n {
		if k := w.key(); w.rng.IntN(3) == 0 {
			w.Delete(k)
			delete(w.rows, k)
		} else {
			w.rows[k] = "secret" + strings.Repeat(fmt.Sprint(w.rng.IntN(10)), w.rng.IntN(40))
			w.Put(k, []byte(w.rows[k]))
		}
	}
}

// save makes some changes between the freeze and the write, which must not be in it.
func (w *twin) save() error {
	w.Freeze()
	w.saves = append(w.saves, maps.Clone(w.rows))
	w.change(w.rng.IntN(3))
	err := w.Save(make([]byte, len(w.saves)-1))
	if err == nil {
		w.acked = len(w.saves) - 1
	}
	return err
}

func (w *twin) check(prefix, from string) {
	w.Helper()
	var got, want []string
	for k, v := range w.Scan(prefix, from) {
		got = append(got, k+" "+string(v))
	}
	for k, v := range w.rows {
		if strings.HasPrefix(k, prefix) && k >= from {
			want = append(want, k+" "+v)
		}
	}
	if slices.Sort(want); !slices.Equal(got, want) || w.Err() != nil {
		w.Fatalf("a scan of %q from %q gave %d rows and %v, want %d", prefix, from, len(got), w.Err(), len(want))
	}
	for range 300 {
		if k := w.key(); string(w.Get(k)) != w.rows[k] {
			w.Fatalf("%s is %q, want %q", k, w.Get(k), w.rows[k])
		}
	}
}

func (w *twin) files() map[string][]byte { return maps.Collect(w.disk.Files()) }

func TestAgreesWithAMap(t *testing.T) {
	for seed := range uint64(12) {
		w := newTwin(t, seed)
		for range 80 {
			w.change([]int{0, 1, 30, 2000}[w.rng.IntN(4)])
			switch w.rng.IntN(10) {
			case 0:
				w.disk.CutPower()
				w.reopen()
			case 1:
				w.Rest()
			default:
				must.Get(0, w.save())
			}
			w.check(w.key()[:1+w.rng.IntN(2)], w.key())
			if len(w.runs) > maxRuns+1 || len(w.files()) > len(w.runs)+1 {
				t.Fatalf("seed %d: %d runs in %d files", seed, len(w.runs), len(w.files()))
			}
		}
		for name, data := range w.files() {
			if bytes.Contains(data, []byte("secret")) {
				t.Fatalf("%s has plaintext", name)
			}
		}
	}
}

func TestFailedSaveLosesNothing(t *testing.T) {
	for seed := range uint64(30) {
		w := newTwin(t, seed)
		for range 20 {
			w.change([]int{1, 30, 1500}[w.rng.IntN(3)])
			left, then := w.rng.IntN(14), w.rng.IntN(3)
			w.disk.Before = func(simdisk.Op, string) error {
				if left--; left != 0 {
					return nil
				} else if then > 0 {
					w.disk.Kill()
				}
				return syscall.ENOSPC
			}
			_ = w.save() // it may or may not meet the fault
			switch w.disk.Before = nil; then {
			case 0:
				w.check("", "")
			case 1:
				w.reopen()
			default:
				w.disk.CutPower()
				w.reopen()
			}
		}
	}
}

func TestScanOutlastsChangesAndSaves(t *testing.T) {
	w := newTwin(t, 1)
	w.change(3000)
	must.Get(0, w.save())
	want := slices.Sorted(maps.Keys(w.rows))
	var got []string
	for k := range w.Scan("", "") {
		if got = append(got, k); len(got)%100 == 0 {
			w.Freeze()
			must.Get(0, w.Save(nil))
		}
		w.Delete(k)
	}
	if !slices.Equal(got, want) {
		t.Errorf("met %d rows of %d", len(got), len(want))
	}
}

// damaged returns a table of several runs, after spoiling one of its files.
func damaged(t *testing.T, seed uint64) (w *twin, name string) {
	w = newTwin(t, seed)
	for _, n := range []int{6000, 2500} {
		w.change(n)
		must.Get(0, w.save())
	}
	w.Rest()
	files := w.files()
	name = slices.Sorted(maps.Keys(files))[w.rng.IntN(len(files))]
	data := slices.Clone(files[name])
	switch at := w.rng.IntN(len(data)); seed % 3 {
	case 0:
		data[at] ^= 1
	case 1:
		data = data[:at]
	default:
		must.Get(0, w.cfg.Disk.Remove(name))
		return w, name
	}
	must.Get(0, disk.WriteFile(w.cfg.Disk, name, data))
	return w, name
}

func TestDamageFoundByOpenLeavesAnEmptyTable(t *testing.T) {
	for seed := range uint64(18) {
		w, name := damaged(t, seed)
		table, state, err := Open(w.config())
		if err != nil || state != nil || len(maps.Collect(table.Scan("", ""))) > 0 || len(w.files()) > 0 {
			t.Fatalf("seed %d: %s opened with state %v and %v, leaving %d files", seed, name, state, err, len(w.files()))
		}
	}
}

func TestDamageFoundLaterIsReportedAndNeverSaved(t *testing.T) {
	for seed := range uint64(18) {
		w, name := damaged(t, seed)
		for k, v := range w.rows {
			if got := w.Get(k); string(got) != v && !errors.Is(w.Err(), ErrDamaged) {
				t.Fatalf("seed %d: after damage to %s, %s is silently %q", seed, name, k, got)
			}
		}
		if w.Err() != nil && w.save() == nil {
			t.Fatalf("seed %d: a damaged table was saved", seed)
		}
	}
}

func TestDamageMetByAMergeIsReported(t *testing.T) {
	for seed := range uint64(18) {
		w, name := damaged(t, seed)
		for i := range 30_000 {
			w.rows[fmt.Sprint("z", i)] = "1"
			w.Put(fmt.Sprint("z", i), []byte("1"))
		}
		if err := w.save(); err == nil {
			w.reopen()
		} else if !errors.Is(w.Err(), ErrDamaged) {
			t.Fatalf("seed %d: after damage to %s, a save gave %v and the table %v", seed, name, err, w.Err())
		}
	}
}

func TestAnotherKeyOpensNothing(t *testing.T) {
	w := newTwin(t, 1)
	w.change(10)
	must.Get(0, w.save())
	cfg := w.config()
	cfg.Key[0]++
	if table, state, err := Open(cfg); err != nil || state != nil || len(maps.Collect(table.Scan("", ""))) > 0 {
		t.Errorf("got state %v and %v", state, err)
	}
}

// The table of chunks has a key that is no secret, so anyone can seal a manifest.
func FuzzManifest(f *testing.F) {
	f.Add(slices.Concat([]byte{1, 1}, make([]byte, 16), []byte{1, 9, 3}))
	f.Add(slices.Concat([]byte{1, 1}, make([]byte, 16), []byte{1, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f}))
	f.Fuzz(func(t *testing.T, plain []byte) {
		w := newTwin(t, 1)
		w.change(10)
		must.Get(0, w.save())
		must.Get(0, w.sealManifest(plain))
		table, _, err := Open(w.config())
		if err != nil {
			t.Fatal(err)
		}
		for k, v := range table.Scan("", "") {
			if string(v) != w.saves[1][k] {
				t.Errorf("%s is %q", k, v)
			}
		}
	})
}
