// Package service has the system start a command when its user logs in, through
// systemd on Linux, launchd on macOS, and a supervisor of its own on Windows.
package service

import (
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"lockbox/internal/base/disk"
)

// Spec is what to start.
type Spec struct {
	// Command starts with the program's absolute path.
	Command []string
	// Env holds NAME=VALUE pairs.
	Env []string
}

// A manager is a system's keeper of services.
type manager struct {
	file        string
	render      func(Spec) string
	command     func(rendered string) []string
	start, stop func() error
}

// managerOf returns the system's manager for the service of a name.
func managerOf(name string) (*manager, error) {
	switch runtime.GOOS {
	case "linux":
		config, err := os.UserConfigDir()
		systemctl := func(args ...string) []string { return append([]string{"systemctl", "--user"}, args...) }
		return &manager{
			file:    filepath.Join(config, "systemd", "user", name+".service"),
			render:  systemdUnit,
			command: systemdCommand,
			start:   commands{systemctl("daemon-reload"), systemctl("enable", name+".service"), systemctl("restart", name+".service")}.run,
			stop:    commands{systemctl("disable", "--now", name+".service")}.run,
		}, err
	case "darwin":
		home, err := os.UserHomeDir()
		file := filepath.Join(home, "Library", "LaunchAgents", name+".plist")
		return &manager{
			file: file,
			render: func(spec Spec) string {
				return launchdAgent(spec, name, filepath.Join(home, "Library", "Logs", name+".log"))
			},
			command: launchdCommand,
			start:   commands{{"launchctl", "unload", file}, {"launchctl", "load", "-w", file}}.run,
			stop:    commands{{"launchctl", "unload", "-w", file}}.run,
		}, err
	}
	return loginManager(name)
}

// Install starts the command now and at each login, in place of any installed
// before for the same home. It returns the file that it wrote. A first service that the
// manager refuses is removed again.
func Install(spec Spec) (file string, err error) {
	m, err := managerOf(nameFor(homeIn(spec.Command)))
	if err != nil {
		return "", err
	}
	dir, name := filepath.Split(m.file)
	first := m.home() == ""
	if err := errors.Join(os.MkdirAll(dir, 0o700), forgetFailure(spec)); err != nil {
		return "", err
	}
	if err := disk.WriteFile(disk.Dir(dir), name, []byte(m.render(spec))); err != nil {
		return "", err
	}
	if err := m.start(); err != nil && first {
		_ = m.stop() // The manager may have taken none of it.
		return "", errors.Join(fmt.Errorf("could not start the service: run this again in a login session (%w)", err), os.Remove(m.file))
	} else if err != nil {
		return "", fmt.Errorf("wrote %s, but could not start it: run this again in a login session (%w)", m.file, err)
	}
	return m.file, nil
}

// ErrNotInstalled means that there is nothing to uninstall.
var ErrNotInstalled = errors.New("no service is installed for this home")

// Uninstall undoes Install, and returns the file that it removed.
func Uninstall(home string) (file string, err error) {
	m, err := managerOf(nameFor(home))
	if err != nil {
		return "", err
	}
	if !sameHome(m.home(), home) {
		return "", ErrNotInstalled
	}
	refusal := m.stop() // Without its file it starts no more, whatever the manager says.
	if err := os.Remove(m.file); err != nil {
		return "", errors.Join(refusal, err)
	} else if refusal != nil {
		return "", fmt.Errorf("removed %s, but could not stop the service: if the device runs, use `lockbox down` (%w)", m.file, refusal)
	}
	return m.file, nil
}

type commands [][]string

func (all commands) run() error {
	for _, command := range all {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, strings.TrimSpace(string(out)))
		}
	}
	return nil
}

// packaged is where the .deb and the .rpm put the program.
const packaged = "/usr/bin/lockbox"

func systemdUnit(spec Spec) string {
	// systemd takes Go's quoting, and expands % everywhere and $ in commands.
	quote := func(words []string) string {
		quoted := make([]string, len(words))
		for i, word := range words {
			quoted[i] = strings.ReplaceAll(strconv.Quote(word), "%", "%%")
		}
		return strings.Join(quoted, " ")
	}
	var condition string
	if spec.Command[0] == packaged { // The package's removal cannot disable the service of a user who is logged out.
		condition = "ConditionFileIsExecutable=" + packaged + "\n"
	}
	return fmt.Sprintf(`[Unit]
Description=Lockbox
Documentation=man:lockbox(1)
# The keyring may start later than this does, so keep trying.
StartLimitIntervalSec=0
%s
[Service]
ExecStart=%s
Environment=%s
Restart=on-failure
RestartSec=10
MemorySwapMax=0

[Install]
WantedBy=default.target
`, condition, strings.ReplaceAll(quote(spec.Command), "$", "$$"), quote(spec.Env))
}

func systemdCommand(unit string) (command []string) {
	_, line, _ := strings.Cut(unit, "\nExecStart=")
	line = strings.NewReplacer("%%", "%", "$$", "$").Replace(line)
	for {
		quoted, err := strconv.QuotedPrefix(line)
		if err != nil {
			return command
		}
		word, _ := strconv.Unquote(quoted)
		command, line = append(command, word), strings.TrimPrefix(line[len(quoted):], " ")
	}
}

func launchdCommand(agent string) []string {
	var plist struct {
		Command []string `xml:"dict>array>string"`
	}
	_ = xml.Unmarshal([]byte(agent), &plist)
	return plist.Command
}

// launchdAgent names a log, since launchd would discard the output.
func launchdAgent(spec Spec, name, log string) string {
	var command, env strings.Builder
	for _, word := range spec.Command {
		fmt.Fprintf(&command, "<string>%s</string>", html.EscapeString(word))
	}
	for _, pair := range spec.Env {
		name, value, _ := strings.Cut(html.EscapeString(pair), "=")
		fmt.Fprintf(&env, "<key>%s</key><string>%s</string>", name, value)
	}
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0"><dict>
<key>Label</key><string>%[4]s</string>
<key>ProgramArguments</key><array>%[1]s</array>
<key>EnvironmentVariables</key><dict>%s</dict>
<key>StandardOutPath</key><string>%[3]s</string>
<key>StandardErrorPath</key><string>%[3]s</string>
<key>RunAtLoad</key><true/>
<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
</dict></plist>
`, &command, &env, html.EscapeString(log), name)
}
