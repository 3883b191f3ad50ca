package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/test/sim/simdisk"
)

// A reader must be given each synced entry, or word of a loss in its place.
func TestARingKeepsToItsSizeAndLosesNothingSilently(t *testing.T) {
	const limit = 64 << 10
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		d := simdisk.New(rng)
		open := func() *Ring {
			r, _, err := OpenRing(d.Mount(), limit)
			return must.Get(r, err)
		}
		r, synced := open(), map[int]bool{}
		var place Place
		written, next, warned, read := 0, 0, false, 0
		for range 200 {
			from := written
			for range rng.IntN(1 + 7000>>rng.IntN(12)) {
				r.Append(fmt.Append(nil, written))
				written++
			}
			if rng.IntN(8) == 0 {
				d.CutPower()
				r = open()
			} else if err := r.Sync(); err != nil {
				t.Fatal(err)
			} else {
				for i := from; i < written; i++ {
					synced[i] = true
				}
			}
			if d.Used() > limit+limit/50 {
				t.Fatalf("the ring takes %d bytes", d.Used())
			}
			items, err := r.Read(place, 1+rng.IntN(2000))
			if errors.Is(err, ErrNoPlace) {
				place, warned = Place{}, true
			} else if err != nil {
				t.Fatal(err)
			}
			for _, item := range items {
				if place = item.Place; item.Entry == nil {
					warned = true
					continue
				}
				n := must.Get(strconv.Atoi(string(item.Entry)))
				for ; next < n && (warned || !synced[next]); next++ {
				}
				if n != next {
					t.Fatalf("seed %d: read %d, want %d", seed, n, next)
				}
				next, warned, read = n+1, false, read+1
			}
		}
		if read < len(synced)/4 {
			t.Fatalf("seed %d: only %d of %d entries were read", seed, read, len(synced))
		}
	}
}

func TestARingSaysWhereItIsDamagedAndGoesOn(t *testing.T) {
	home := t.TempDir()
	r, _, err := OpenRing(disk.Dir(home), 1<<20)
	defer must.Get(r, err).Close()
	var place Place
	expect := func(want ...string) {
		t.Helper()
		var got []string
		for _, item := range must.Get(r.Read(place, 10)) {
			got, place = append(got, string(item.Entry)), item.Place
		}
		if !slices.Equal(got, want) {
			t.Fatalf("read %q, want %q", got, want)
		}
	}
	r.Append([]byte("a"))
	r.Append([]byte("b"))
	path := must.Get(filepath.Join(home, segmentName(1)), r.Sync())
	data := must.Get(os.ReadFile(path))
	data[len(data)-1]++
	must.Get(0, os.WriteFile(path, data, 0o600))
	expect("a", "")
	r.Append([]byte("c"))
	must.Get(0, r.Sync())
	expect("c")
	expect()
}
