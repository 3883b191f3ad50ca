// Package mutate shows that the simulator's checks can fail. It breaks the
// product in one way at a time and looks for a schedule that notices.
//
// A fault is a substitution in the source, compiled through go build -overlay.
// No file in the checkout changes, and the product has no switch for any of it.
package mutate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"lockbox/test/sim"
)

// A Mutation is one deliberate fault. The zero Mutation changes nothing.
type Mutation struct {
	Name string
	// Breaks is the check that has to notice. Failing another is not enough.
	Breaks sim.Check
	About  string
	Edits  []Edit
}

// An Edit replaces text that occurs exactly once in a file under internal/.
type Edit struct{ File, Old, New string }

// Apply returns the broken sources, by their absolute paths in a checkout.
func (m Mutation) Apply(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range m.Edits {
		path, err := filepath.Abs(filepath.Join(root, "internal", filepath.FromSlash(e.File)))
		if err != nil {
			return nil, err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("mutation %s needs a checkout of Lockbox: %w", m.Name, err)
		}
		source := cmp.Or(sources[path], string(data))
		if n := strings.Count(source, e.Old); n != 1 {
			return nil, fmt.Errorf("mutation %s: internal/%s has %q %d times, not once: update test/mutate", m.Name, e.File, e.Old, n)
		}
		sources[path] = strings.Replace(source, e.Old, e.New, 1)
	}
	return sources, nil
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
	program, err := m.Build(ctx, t.Root, "./cmd/lockbox-lab", dir)
	if err != nil {
		return nil, err
	}
	var stderr bytes.Buffer
	run := exec.CommandContext(ctx, program, "sim", "--json", "--max-failures=1", "--only="+string(m.Breaks), "--scene="+sceneOf[m.Name],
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

// Build compiles one of a checkout's commands into dir, with the mutation in it.
func (m Mutation) Build(ctx context.Context, root, command, dir string) (program string, err error) {
	sources, err := m.Apply(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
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
	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-o", program, command)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build mutant %s from the checkout in %s: %w\n%s", m.Name, root, err, out)
	}
	return program, nil
}
