package service

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"

	"lockbox/internal/base/must"
)

const (
	// runKey has the commands that a user's login runs. A Windows service, or a task at logon, would need an administrator.
	runKey = `Software\Microsoft\Windows\CurrentVersion\Run`
	// maxRun is the longest of them that Windows does run.
	maxRun = 260
)

func loginManager(name string) (*manager, error) {
	s, err := supervisorNamed(name)
	return &manager{
		file:   s.path(".json"),
		render: func(spec Spec) string { return string(must.Get(json.MarshalIndent(spec, "", "  "))) },
		command: func(rendered string) []string {
			var spec Spec
			_ = json.Unmarshal([]byte(rendered), &spec)
			return spec.Command
		},
		start: func() error {
			if err := errors.Join(s.register(), s.halt()); err != nil {
				return err
			}
			return Launch(name)
		},
		stop: func() error { return errors.Join(s.unregister(), s.halt()) },
	}, err
}

func (s supervisor) register() error {
	spec, err := s.spec()
	if err != nil {
		return err
	}
	program := filepath.Join(filepath.Dir(spec.Command[0]), "lockboxw.exe")
	if _, err := os.Stat(program); err != nil { // Only packages have it. Without it a console shows for a moment.
		program = spec.Command[0]
	}
	line := windows.ComposeCommandLine([]string{program, "service", "launch", s.name})
	if len(windows.StringToUTF16(line)) > maxRun {
		return fmt.Errorf("the path of %s is too long to be run at login", program)
	}
	return withRunKey(func(key registry.Key) error { return key.SetStringValue(s.name, line) })
}

func (s supervisor) unregister() error {
	if err := withRunKey(func(key registry.Key) error { return key.DeleteValue(s.name) }); !errors.Is(err, registry.ErrNotExist) {
		return err
	}
	return nil
}

func withRunKey(use func(registry.Key) error) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, runKey, registry.SET_VALUE)
	if err != nil {
		return err
	}
	return errors.Join(use(key), key.Close())
}
