package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"unicode/utf8"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

// env is what a command knows of the process that runs it.
type env struct {
	stdin          *os.File
	stdout, stderr io.Writer
	interrupted    <-chan struct{}
	homeFlag       string
	json           bool
	daemon         bool  // the command runs a device
	hadPhrase      bool  // the owner phrase may be in this memory
	unwritten      error // why part of the result could not be written
	// answer, if set, stands in for the terminal when a secret is asked for.
	answer func(question string) ([]byte, error)
}

// A role is the kind of home that a command works on.
type role string

const (
	deviceRole role = "device"
	hubRole    role = "hub"
	adminRole  role = "admin"
)

// home returns the absolute path of the home, which may not exist yet. Each
// role has its own default, so that an admin can also run a device.
func (e *env) home(r role) (string, error) {
	if e.homeFlag != "" {
		return disk.Abs(e.homeFlag)
	}
	user, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("%w: name a home with --home", err)
	}
	data := os.Getenv("XDG_DATA_HOME")
	switch {
	case runtime.GOOS == "windows":
		data = os.Getenv("LocalAppData")
	case runtime.GOOS == "darwin":
		data = filepath.Join(user, "Library", "Application Support")
	case !filepath.IsAbs(data):
		data = filepath.Join(user, ".local", "share")
	}
	return filepath.Join(data, "lockbox", string(r)), nil
}

// client returns a client for the device in the home.
func (e *env) client() (*api.Client, error) {
	home, err := e.home(deviceRole)
	return api.NewClient(home).ForRelease(version()), err
}

// result prints a command's outcome: value under --json, and otherwise whatever
// forPeople prints.
func (e *env) result(value any, forPeople func()) error {
	if !e.json {
		forPeople()
		return e.unwritten
	}
	out := json.NewEncoder(e.stdout)
	out.SetIndent("", "  ")
	return out.Encode(value)
}

// printf prints a line of a result. Text in args cannot control the terminal.
func (e *env) printf(format string, args ...any) {
	_, err := fmt.Fprintf(e.stdout, format+"\n", safeArgs(args)...)
	e.unwritten = cmp.Or(e.unwritten, err)
}

// notef is printf for warnings and progress, which go to standard error.
func (e *env) notef(format string, args ...any) {
	_, _ = fmt.Fprintf(e.stderr, format+"\n", safeArgs(args)...)
}

// table prints rows in aligned columns. Cells cannot control the terminal.
func (e *env) table(header []string, rows [][]string) {
	rows = append([][]string{header}, rows...)
	var widths []int
	for _, row := range rows {
		widths = append(widths, make([]int, max(0, len(row)-len(widths)))...)
		for i, cell := range row {
			widths[i] = max(widths[i], utf8.RuneCountInString(text.Safe(cell)))
		}
	}
	out := bufio.NewWriter(e.stdout)
	defer func() { e.unwritten = cmp.Or(e.unwritten, out.Flush()) }()
	for _, row := range rows {
		for len(row) > 0 && row[len(row)-1] == "" {
			row = row[:len(row)-1]
		}
		for i, cell := range row {
			if i < len(row)-1 {
				_, _ = fmt.Fprintf(out, "%-*s  ", widths[i], text.Safe(cell))
			} else {
				_, _ = fmt.Fprintln(out, text.Safe(cell))
			}
		}
	}
}

func safeArgs(args []any) []any {
	safe := make([]any, len(args))
	for i, arg := range args {
		switch arg := arg.(type) {
		case string:
			safe[i] = text.Safe(arg)
		case error:
			safe[i] = text.Safe(text.OfError(arg))
		default:
			safe[i] = arg
		}
	}
	return safe
}
