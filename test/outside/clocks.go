package outside

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// skewVar holds the duration that a program from BuildSkewed adds to the time of day.
const skewVar = "CLOCK_SKEW"

// BuildSkewed builds lockbox into dir with an altered package time, since Linux has one time of day for all processes.
func BuildSkewed(ctx context.Context, checkout, dir string) (program string, err error) {
	const reading = "sec, nsec, mono := runtimeNow()"
	root, err := exec.CommandContext(ctx, "go", "-C", checkout, "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	original, altered := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go"), filepath.Join(dir, "time.go")
	source, err := os.ReadFile(original)
	if err != nil || !strings.Contains(string(source), reading) {
		return "", errors.Join(fmt.Errorf("%s does not read the clock as expected: update test/outside", original), err)
	}
	text := strings.NewReplacer(reading, reading+"\nsec += int64(skew / Second)", "\npackage time\n", "\npackage time\nimport \"syscall\"\n").Replace(string(source))
	text += fmt.Sprintf("\nvar skewText, _ = syscall.Getenv(%q)\nvar skew, _ = ParseDuration(skewText)\n", skewVar)
	program, overlay := filepath.Join(dir, "skewed"), filepath.Join(dir, "skewed.json")
	data, err := json.Marshal(map[string]any{"Replace": map[string]string{original: altered}})
	if err = errors.Join(err, os.WriteFile(altered, []byte(text), 0o600), os.WriteFile(overlay, data, 0o600)); err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "go", "-C", checkout, "build", "-overlay", overlay, "-o", program, "./cmd/lockbox").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build lockbox with a wrong clock: %w\n%s", err, out)
	}
	return program, nil
}

// setClock takes effect at a machine's next start.
func (r *run) setClock(m *machine) {
	const day = 24 * time.Hour
	if r.Clocks {
		skew := pick(r.rng, []time.Duration{0, time.Hour, -time.Hour, 40 * day, -40 * day, 400 * day, -400 * day})
		m.Env = append(m.Env, skewVar+"="+skew.String())
	}
}
