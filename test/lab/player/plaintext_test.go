package player

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/test/lab/plan"
)

func TestPlaintextOfAnyCircleIsFound(t *testing.T) {
	data, readErr := os.ReadFile("../../workloads/smoke.json")
	w, err := plan.Parse(data)
	if err = errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	circles := plan.New(w).Circles
	noise, last := circles[0].Bytes(1<<30, 4096), circles[len(circles)-1]
	finds := func(name string, planted []byte, offset int) bool {
		home := t.TempDir()
		writeErr := os.WriteFile(filepath.Join(home, name), slices.Concat(noise[:offset], planted, noise), 0o600)
		found, err := findPlaintext(home, circles...)
		if err = errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		return found != ""
	}
	for offset := range wordSize {
		if !finds("pack", last.Bytes(last.Files, 16), offset) {
			t.Errorf("content at offset %d went unnoticed", offset)
		}
	}
	if !finds("pack", []byte(telltale), 3) || !finds(telltale+"d0", nil, 0) || finds("pack", nil, 0) {
		t.Error("a name went unnoticed, or noise was taken for one")
	}
}
