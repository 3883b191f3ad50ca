package service

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var awkward = Spec{
	Command: []string{"/opt/lock box", "up", "--home=/a\"b\n$HOME/100%<&>"},
	Env:     []string{"NAME=$x %h"},
}

func TestSystemdUnitKeepsArgumentsLiteral(t *testing.T) {
	lines := strings.Split(systemdUnit(awkward), "\n")
	for _, want := range []string{
		`ExecStart="/opt/lock box" "up" "--home=/a\"b\n$$HOME/100%%<&>"`,
		`Environment="NAME=$x %%h"`,
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("no line %s in %q", want, lines)
		}
	}
}

func TestThePackagesServiceDoesNotStartOnceItIsRemoved(t *testing.T) {
	unit, _, _ := strings.Cut(systemdUnit(Spec{Command: []string{packaged, "up"}}), "[Service]")
	if !strings.Contains(unit, "\nConditionFileIsExecutable=/usr/bin/lockbox\n") {
		t.Errorf("the unit begins %q", unit)
	}
}

func TestLaunchdAgentKeepsArgumentsLiteral(t *testing.T) {
	var plist struct {
		Command []string `xml:"dict>array>string"`
	}
	if err := xml.Unmarshal([]byte(launchdAgent(awkward, firstName, "/log")), &plist); err != nil || !slices.Equal(plist.Command, awkward.Command) {
		t.Errorf("got %q, %v", plist.Command, err)
	}
}

func TestTheCommandIsReadBack(t *testing.T) {
	for _, got := range [][]string{systemdCommand(systemdUnit(awkward)), launchdCommand(launchdAgent(awkward, firstName, "/log"))} {
		if !slices.Equal(got, awkward.Command) {
			t.Errorf("got %q", got)
		}
	}
}

func TestLaunchdAgentHasALog(t *testing.T) {
	if agent := launchdAgent(awkward, firstName, "/a&b.log"); !strings.Contains(agent, "<key>StandardErrorPath</key><string>/a&amp;b.log</string>") {
		t.Error(agent)
	}
}

// systemd refuses to load a unit with a specifier that it does not know.
func TestPackagedUnitsSuitSystemd249(t *testing.T) {
	const known = "aAbBCEfgGhHiIjJlLmMnNopPsStTuUvVwW%"
	units, _ := filepath.Glob("../../../packaging/systemd/*.service")
	if len(units) == 0 {
		t.Fatal("no units")
	}
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		for _, specifier := range regexp.MustCompile(`%.`).FindAllString(string(text), -1) {
			if !strings.Contains(known, specifier[1:]) {
				t.Errorf("%s uses %s", unit, specifier)
			}
		}
	}
}
