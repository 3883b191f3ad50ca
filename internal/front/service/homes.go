package service

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// HomeArg starts the word of a command that names its home. Each home has a service of its own.
const HomeArg = "--home="

// firstName is that of a user's first service.
const firstName = "lockbox"

// Program returns the path by which this program was started. Its links are not
// followed, since an upgrade may move one and delete what it led to.
func Program() (string, error) {
	program, err := os.Executable()
	if started, lookErr := exec.LookPath(os.Args[0]); err == nil && lookErr == nil && sameFile(started, program) {
		return filepath.Abs(started)
	}
	return program, err
}

// Homes returns those that have a service.
func Homes() []string { return slices.Sorted(maps.Values(installed())) }

// installed maps the name of each service to its home.
func installed() map[string]string {
	homes := map[string]string{}
	first, err := managerOf(firstName)
	if err != nil {
		return homes
	}
	entries, _ := os.ReadDir(filepath.Dir(first.file)) // Without it there are none.
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), filepath.Ext(first.file))
		if m, err := managerOf(name); err == nil && strings.HasPrefix(name, firstName) && m.home() != "" {
			homes[name] = m.home()
		}
	}
	return homes
}

// nameFor returns the name that a home's service has, or else would get.
func nameFor(home string) string {
	homes := installed()
	for name, served := range homes {
		if sameHome(served, home) {
			return name
		}
	}
	if homes[firstName] == "" {
		return firstName
	}
	return fmt.Sprintf("%s-%.4x", firstName, sha256.Sum256([]byte(home)))
}

// home returns that of the installed service, or "".
func (m *manager) home() string {
	rendered, _ := os.ReadFile(m.file) // Without it there is no command.
	return homeIn(m.command(string(rendered)))
}

func homeIn(command []string) string {
	for _, word := range command {
		if home, ok := strings.CutPrefix(word, HomeArg); ok {
			return home
		}
	}
	return ""
}

func sameHome(a, b string) bool { return a == b || sameFile(a, b) }

func sameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}
