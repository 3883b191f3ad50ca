package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/proc"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
	"lockbox/internal/front/web"
	"lockbox/internal/storage/identity"
)

const (
	// furtherHome starts the name of each home that the page makes beside the default one.
	furtherHome = string(deviceRole) + "-"
	// folderFile, in a home, has the directory on which the folder was last mounted.
	folderFile = "folder"
	mountArg   = "--mount="
)

// userHomes is a web.Machine.
type userHomes struct {
	usual string // the default home
	flags upFlags
}

// homes returns the user's homes, and the one that the command names.
func (e *env) homes(flags upFlags) (web.Machine, web.Home, error) {
	dir, err := e.home(deviceRole)
	usual, _ := new(env).home(deviceRole) // Without one, there is only the home that was named.
	m := userHomes{usual, flags}
	named := m.at(dir)
	// The flags are for that home. The others take only those that keep a device quiet.
	m.flags = upFlags{NoLAN: flags.NoLAN, NoNotify: flags.NoNotify}
	if strings.HasSuffix(flags.Listen, ":0") { // Two devices cannot share a fixed port.
		m.flags.Listen = flags.Listen
	}
	return m, named, err
}

func (m userHomes) at(dir string) pageHome {
	h := pageHome{dir: dir, flags: m.flags, client: api.NewClient(dir).ForRelease(version())}
	if dir != m.usual {
		h.label = strings.TrimPrefix(filepath.Base(dir), furtherHome)
	}
	return h
}

func (m userHomes) Homes() (homes []web.Home) {
	dirs := append([]string{m.usual}, service.Homes()...)
	beside, _ := os.ReadDir(filepath.Dir(m.usual)) // Without it there are none.
	for _, entry := range beside {
		if strings.HasPrefix(entry.Name(), furtherHome) {
			dirs = append(dirs, filepath.Join(filepath.Dir(m.usual), entry.Name()))
		}
	}
	for _, dir := range dirs {
		if home := m.at(dir); home.Facts().HasDevice {
			homes = append(homes, home)
		}
	}
	return homes
}

func (m userHomes) Named(name string) (web.Home, error) {
	if !regexp.MustCompile(`^[\pL\pN][\pL\pM\pN _-]{0,31}$`).MatchString(name) {
		return nil, errors.New("a folder's name has up to 32 letters, digits, spaces and hyphens")
	} else if m.usual == "" {
		return nil, errors.New("this user has no home directory to keep it in")
	}
	return m.at(filepath.Join(filepath.Dir(m.usual), furtherHome+name)), nil
}

// pageHome is a web.Home.
type pageHome struct {
	dir, label string
	flags      upFlags
	client     *api.Client
}

func (h pageHome) Client() *api.Client { return h.client }

func (h pageHome) Facts() web.HomeFacts {
	inKeyring, err := identity.KeysInKeyring(disk.Dir(h.dir))
	installed := service.Installed(h.dir)
	f := web.HomeFacts{Dir: h.dir, Label: h.label, HasDevice: !errors.Is(err, fs.ErrNotExist), AtLogin: installed != nil}
	if f.HasDevice {
		f.Seal, f.Typed = describeSeal(inKeyring)
	}
	if last, err := disk.ReadFile(disk.Dir(h.dir), folderFile); f.AtLogin {
		f.Folder = mountIn(installed)
	} else if err == nil {
		f.Folder = string(last)
	} else if f.Folder = h.flags.Mount; f.Folder != "" {
		f.Folder, _ = disk.Abs(f.Folder) // Without it the user types one.
	} else if user, err := os.UserHomeDir(); err == nil {
		f.Folder = filepath.Join(user, strings.TrimSuffix("Lockbox-"+h.label, "-"))
	}
	return f
}

// noteFolder lets the page propose a directory again. A full disk must not stop a start.
func noteFolder(home, dir string) {
	if dir != "" {
		dir, _ = disk.Abs(dir)
	}
	if last, err := disk.ReadFile(disk.Dir(home), folderFile); err != nil || string(last) != dir {
		_ = disk.WriteFile(disk.Dir(home), folderFile, []byte(dir))
	}
}

func isMountArg(word string) bool { return strings.HasPrefix(word, mountArg) }

func mountIn(command []string) string {
	if i := slices.IndexFunc(command, isMountArg); i >= 0 {
		return strings.TrimPrefix(command[i], mountArg)
	}
	return ""
}

// Do passes the secrets through pipes, and none on a command line.
func (h pageHome) Do(ctx context.Context, errand web.Errand) (outcome web.Outcome) {
	program, err := service.Program()
	if err == nil {
		cmd := exec.CommandContext(ctx, program, append([]string{"errand", service.HomeArg + h.dir}, h.flags.args()...)...)
		cmd.Stdin, cmd.SysProcAttr = bytes.NewReader(must.Get(json.Marshal(errand))), proc.Detached()
		outcome, err = answersOf(cmd, errand.Waiting)
	}
	if err != nil {
		outcome.Failure = "that was cut short (" + err.Error() + "): open Lockbox again, and try once more"
	}
	return outcome
}

// answersOf runs an errand's process, and returns its last answer.
func answersOf(cmd *exec.Cmd, waiting func(web.Waiting)) (web.Outcome, error) {
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return web.Outcome{}, err
	}
	for answers := json.NewDecoder(out); ; {
		var outcome web.Outcome
		if err := answers.Decode(&outcome); err != nil || outcome.Waiting == nil {
			return outcome, cmp.Or(cmd.Wait(), err)
		} else if waiting != nil {
			waiting(*outcome.Waiting)
		}
	}
}
