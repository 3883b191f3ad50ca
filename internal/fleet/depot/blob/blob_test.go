package blob

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/test/parceltest"
)

func put(t *testing.T, s Store, name string, data []byte) error {
	return s.Put(t.Context(), name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
}

// testStore is given two hubs' stores in one place.
func testStore(t *testing.T, s, other Store) {
	lists := func(s Store, want map[string]int64) {
		t.Helper()
		if got, err := s.List(t.Context()); err != nil || !maps.Equal(got, want) {
			t.Fatalf("listed %v, %v; want %v", got, err, want)
		}
	}
	lists(s, nil)
	data := parceltest.Random(17<<20 + 5)
	if err := errors.Join(put(t, s, "a", data[:9]), put(t, s, "a", data), put(t, s, "b", data[:1]), put(t, other, "a", data[:2])); err != nil {
		t.Fatal(err)
	}
	lists(s, map[string]int64{"a": int64(len(data)), "b": 1})
	padded := append(bytes.Clone(data), make([]byte, 200_000)...)
	for _, offset := range []int{0, 4<<20 - 1, len(data) - 100_000, len(data) - 7, len(data) + 7} {
		got := parceltest.Random(100_000)
		if err := s.Read(t.Context(), "a", got, int64(offset)); err != nil || !bytes.Equal(got, padded[offset:][:len(got)]) {
			t.Errorf("the bytes at %d differ: %v", offset, err)
		}
	}
	if err := errors.Join(s.Delete(t.Context(), "a"), s.Delete(t.Context(), "never")); err != nil {
		t.Fatal(err)
	}
	if err := s.Read(t.Context(), "a", make([]byte, 1), 0); !errors.Is(err, ErrLost) {
		t.Errorf("reading what is deleted gives %v", err)
	}
	lists(s, map[string]int64{"b": 1})
	lists(other, map[string]int64{"a": 2})
}

// testAbsent checks that a store which is not there does not pass for an empty one.
func testAbsent(t *testing.T, s Store) {
	if err := s.Read(t.Context(), "a", make([]byte, 1), 0); err == nil || errors.Is(err, ErrLost) {
		t.Errorf("a read gives %v", err)
	}
	if _, err := s.List(t.Context()); err == nil || put(t, s, "a", []byte("x")) == nil {
		t.Error("it can be listed or written")
	}
}

func TestDirectory(t *testing.T) {
	dir := t.TempDir()
	testStore(t, Dir(disk.Dir(dir), "hub"), Dir(disk.Dir(dir), "hub2"))
	testAbsent(t, Dir(disk.Dir(filepath.Join(dir, "unmounted")), "hub"))
}
