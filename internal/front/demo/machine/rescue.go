package machine

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
)

var rescueCode = regexp.MustCompile(`^ +(\d{4}.\d{4})$`)

// TryRescue runs `lockbox rescue`, with the phrase that UsePhrase has set, and gives call the code that it shows, if any.
// An error from call interrupts it.
func (m *Machine) TryRescue(hub, user string, call func(code string) error, flags ...string) (Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*Patience)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := m.Command(ctx, append([]string{"rescue", "--org", hub, "--user", user, "--name", m.Name}, flags...)...)
	cmd.Stdout = &stdout
	notes, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return Result{}, err
	}
	for lines := bufio.NewScanner(notes); lines.Scan(); {
		stderr.WriteString(lines.Text() + "\n")
		if code := rescueCode.FindStringSubmatch(lines.Text()); code != nil && err == nil {
			if err = call(code[1]); err != nil {
				cancel()
			}
		}
	}
	if ended := cmd.Wait(); !errors.As(ended, new(*exec.ExitError)) {
		err = errors.Join(err, ended)
	}
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}, err
}

// Rescue gets into a user's circle, with a helpdesk's approval. It does not start the device.
func (m *Machine) Rescue(hub, user, phrase string, helpdesk *Machine, flags ...string) error {
	if err := m.UsePhrase(phrase); err != nil {
		return err
	}
	r, err := m.TryRescue(hub, user, func(code string) error {
		return helpdesk.Run("admin", "approve-rescue", user, "--code", code, "--yes")
	}, append([]string{"--json", "--yes"}, flags...)...)
	if err != nil || r.Status != 0 {
		return errors.Join(fmt.Errorf("%s: lockbox rescue exited %d: %s", m.Name, r.Status, r.Stderr), err)
	}
	var joined struct{ Device, Phrase string }
	if err := json.Unmarshal([]byte(r.Stdout), &joined); err != nil {
		return err
	}
	m.ID = joined.Device
	return m.UsePhrase(cmp.Or(joined.Phrase, phrase))
}
