package service

import (
	"encoding/xml"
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

func TestLaunchdAgentKeepsArgumentsLiteral(t *testing.T) {
	var plist struct {
		Command []string `xml:"dict>array>string"`
	}
	if err := xml.Unmarshal([]byte(launchdAgent(awkward)), &plist); err != nil || !slices.Equal(plist.Command, awkward.Command) {
		t.Errorf("got %q, %v", plist.Command, err)
	}
}
