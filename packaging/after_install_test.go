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

func TestTheHubsUserIsMadeWhileTheHubIsStopped(t *testing.T) {
	for state, want := range map[string]string{"active": "stop sysusers start", "failed": "stop sysusers start", "inactive": "sysusers"} {
		dir := t.TempDir()
		for name, body := range map[string]string{
			"systemctl":        `case $1 in show) echo ` + state + `;; list-units) ;; *) echo "$1";; esac`,
			"systemd-sysusers": "echo sysusers",
			"systemd-tmpfiles": "",
		} {
			must.Get(0, os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+body+"\n"), 0o700))
		}
		script := strings.NewReplacer("/run/systemd/system", dir, "/proc/", dir+"/").Replace(string(must.Get(os.ReadFile("after-install"))))
		cmd := exec.Command("sh", "-c", script)
		cmd.Env = []string{"PATH=" + dir + ":" + os.Getenv("PATH")}
		steps := regexp.MustCompile(`stop|sysusers|start`).FindAllString(string(must.Get(cmd.Output())), -1)
		if got := strings.Join(steps, " "); got != want {
			t.Errorf("a hub that is %s gets %q", state, got)
		}
	}
}
