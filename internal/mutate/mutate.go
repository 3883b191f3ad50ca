// Package mutate shows that the simulator's checks can fail. It breaks the
// product in one way at a time and looks for a schedule that notices.
//
// A fault is a substitution in the source, compiled through go build -overlay.
// No file in the checkout changes, and the product has no switch for any of it.
package mutate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"lockbox/internal/sim"
)

// folderImport is added to a file whose substitution needs it.
const folderImport = `"lockbox/internal/folder"`

// A Mutation is one deliberate fault. The zero Mutation changes nothing.
type Mutation struct {
	Name string
	// Breaks is the check that has to notice. Failing another is not enough.
	Breaks sim.Check
	About  string
	// File is relative to internal/. Old occurs in it exactly once.
	File, Old, New string
}

// Apply returns the path of m's file under a checkout, and its broken source.
func (m Mutation) Apply(root string) (path, source string, err error) {
	path = filepath.Join(root, "internal", filepath.FromSlash(m.File))
	data, err := os.ReadFile(path)
	if err != nil {
		return "", "", fmt.Errorf("mutation %s needs a checkout of Lockbox: %w", m.Name, err)
	}
	if n := strings.Count(string(data), m.Old); n != 1 {
		return "", "", fmt.Errorf("mutation %s: internal/%s has %q %d times, not once: update internal/mutate/list.go", m.Name, m.File, m.Old, n)
	}
	source = strings.Replace(string(data), m.Old, m.New, 1)
	if strings.Contains(m.New, "folder.") && !strings.Contains(source, folderImport) {
		source = strings.Replace(source, "import (", "import ("+folderImport, 1)
	}
	return path, source, nil
}

// A Trial says where and how hard to look.
type Trial struct {
	Root    string // the checkout
	Seeds   uint64
	Workers int
}

// Run builds the simulator with a mutation in it, and returns the first failure
// that it finds, or nil. A mutant that does not build or report is an error,
// and never counts as caught.
func (t Trial) Run(ctx context.Context, m Mutation) (*sim.Failure, error) {
	dir, err := os.MkdirTemp("", "lockbox-mutant-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	program, err := t.build(ctx, m, dir)
	if err != nil {
		return nil, err
	}
	var stderr bytes.Buffer
	run := exec.CommandContext(ctx, program, "sim", "--json", "--max-failures=1", "--only="+string(m.Breaks),
		"--seeds="+strconv.FormatUint(t.Seeds, 10), "--workers="+strconv.Itoa(t.Workers))
	run.Stderr = &stderr
	out, runErr := run.Output()
	var report sim.Report
	if err := json.Unmarshal(out, &report); err != nil {
		return nil, fmt.Errorf("mutant %s gave no report: %w\n%s", m.Name, errors.Join(runErr, err), &stderr)
	}
	if len(report.Failures) == 0 {
		return nil, runErr
	}
	return report.Failures[0], nil
}

func (t Trial) build(ctx context.Context, m Mutation, dir string) (program string, err error) {
	replace := map[string]string{}
	if m.File != "" {
		root, err := filepath.Abs(t.Root)
		if err != nil {
			return "", err
		}
		path, source, err := m.Apply(root)
		if err != nil {
			return "", err
		}
		replace[path] = filepath.Join(dir, "mutant.go")
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	data, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err = errors.Join(err, os.WriteFile(overlay, data, 0o600)); err != nil {
		return "", err
	}
	program = filepath.Join(dir, "mutant.exe")
	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-o", program, "./cmd/lockbox-lab")
	build.Dir = t.Root
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build mutant %s from the checkout in %s: %w\n%s", m.Name, t.Root, err, out)
	}
	return program, nil
}
