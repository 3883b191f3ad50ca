//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

// play runs a script with stand-ins for some programs, and returns what those have added to the file $LOG.
func play(t *testing.T, script string, programs map[string]string, args ...string) string {
	dir := t.TempDir()
	log := filepath.Join(dir, "log")
	must.Get(0, os.WriteFile(log, nil, 0o600))
	for name, body := range programs {
		must.Get(0, os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+body+"\n"), 0o700))
	}
	source := strings.ReplaceAll(string(must.Get(os.ReadFile(script))), "/run/systemd/system", dir)
	cmd := exec.Command("sh", append([]string{"-c", source, script}, args...)...)
	cmd.Env = []string{"PATH=" + dir + ":" + os.Getenv("PATH"), "LOG=" + log}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return string(must.Get(os.ReadFile(log)))
}

func TestTheNetworkStaysWhileADeviceHoldsASleepUp(t *testing.T) {
	waitsForTheDevice(t, "NetworkManager/50-lockbox")
}

func TestTheMachineStaysAwakeWhileADeviceLocks(t *testing.T) {
	unit := string(must.Get(os.ReadFile("systemd/lockbox-sleep.service")))
	command := regexp.MustCompile(`(?m)^ExecStart=/bin/sh -c '(.*)'$`).FindStringSubmatch(unit)[1]
	script := filepath.Join(t.TempDir(), "script")
	must.Get(0, os.WriteFile(script, []byte(strings.ReplaceAll(command, "$$", "$")), 0o600))
	waitsForTheDevice(t, script)
}

func waitsForTheDevice(t *testing.T, script string) {
	for name, c := range map[string]struct {
		sleeps, holds string // conditions on $n, the number of waits so far
		waits         int
	}{
		"the device finishes": {"true", "[ $n -lt 3 ]", 3},
		"the machine wakes":   {"[ $n -lt 2 ]", "true", 2},
		"it is no sleep":      {"false", "true", 0},
		"no device runs":      {"true", "false", 0},
	} {
		log := play(t, script, map[string]string{
			"sleep": `echo wait >>"$LOG"`,
			"busctl": `n=$(wc -l <"$LOG"); case $* in
				*PreparingForSleep) if ` + c.sleeps + `; then echo b true; else echo b false; fi;;
				*ListInhibitors) printf 'a(ssssuu) 2 "sleep" "NetworkManager" "" "delay" 0 1'
					if ` + c.holds + `; then echo ' "sleep" "Lockbox" "Locking the folder" "delay" 1000 2'; fi;;
				esac`,
		}, "wlan0", "pre-down")
		if got := strings.Count(log, "wait"); got != c.waits {
			t.Errorf("if %s, it waits %d times", name, got)
		}
	}
}

func TestRemovalStopsThePackagesServicesAndAnUpgradeDoesNot(t *testing.T) {
	const all = "--user disable --now --quiet lockbox.service\ndisable --now --quiet lockbox-hub.service\ndisable --now --quiet lockbox@bob.service\n"
	for arg, want := range map[string]string{"remove": all, "0": all, "upgrade": "", "1": ""} {
		log := play(t, "before-remove", map[string]string{
			"id":      "echo ann",
			"runuser": `while [ "$1" != systemctl ]; do shift; done; exec "$@"`,
			"systemctl": `case $* in
				*user@*) echo user@1000.service loaded;;
				--user\ list-units*) printf '%s loaded\n' lockbox.service lockbox-own.service;;
				list-units*) printf '%s loaded\n' lockbox-hub.service lockbox@bob.service;;
				*show*own*) echo 'ExecStart={ path=/home/ann/go/bin/lockbox ; argv[]=/home/ann/go/bin/lockbox up }';;
				*show*bob*) echo 'ExecStart={ path=/usr/bin/env ; argv[]=/usr/bin/env A=b /usr/bin/lockbox up }';;
				*show*) echo 'ExecStart={ path=/usr/bin/lockbox ; argv[]=/usr/bin/lockbox up }';;
				*) echo "$*" >>"$LOG";;
				esac`,
		}, arg)
		if log != want {
			t.Errorf("with %s it runs %q", arg, log)
		}
	}
}
