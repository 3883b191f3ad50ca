//go:build linux || darwin

package mount

import (
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// An origin is a directory that a program copies, and the one in the folder that it copies to.
// It tells where a file comes from if that is a link, whose target is all that the program has open.
type origin struct {
	by       life
	from, to string
}

// rulesOverLink reports whether a program reaches a new file's source through a link, and returns the
// rules where that link is. found.from is where it has a file of that name open, if anywhere.
func (s *sources) rulesOverLink(found origin, name string, made int) (rules ignore.Rules, linked bool) {
	top := found.to
	for range made - 1 {
		top = path.Dir(top)
	}
	s.mu.Lock()
	o := s.origin
	s.mu.Unlock()
	if o.by != found.by || !isUnder(o.to, top) {
		o = origin{found.by, sourceInArguments(found.by, path.Base(top)), top}
	}
	if o.from == "" || !isUnder(found.to, top) {
		return rules, false
	}
	for !isUnder(found.to, o.to) {
		o.from, o.to = path.Dir(o.from), path.Dir(o.to)
	}
	if path.Join(o.from, found.to[len(o.to):]) == found.from {
		return rules, false
	}
	over := inTime(func() *ignore.Rules {
		for step := range strings.SplitSeq(path.Join(found.to, name)[len(o.to)+1:], "/") {
			if s.isLink(path.Join(o.from, step)) {
				return new(s.rules(o.from, o.to, 1+strings.Count(o.to[len(top):], "/")))
			}
			o.from, o.to = path.Join(o.from, step), path.Join(o.to, step)
		}
		return nil
	})
	if over == nil {
		return rules, false
	}
	return *over, true
}

func isUnder(name, dir string) bool { return strings.HasPrefix(name+"/", dir+"/") }

func (s *sources) isLink(name string) bool {
	if inside, ok := strings.CutPrefix(name, s.mountPoint()+"/"); ok {
		e, err := s.folder.Stat(s.ctx, inside)
		return err == nil && e.Kind == folder.Symlink
	}
	info, err := os.Lstat(name)
	return err == nil && info.Mode()&os.ModeSymlink != 0
}

// sourceInArguments returns the directory that a cp which follows links is copying under a name,
// or nothing. Its very first file may be a link.
func sourceInArguments(by life, name string) string {
	if command := describeProcess(by.id()).name; command != "cp" && command != "gcp" || copiesAll(by) {
		return ""
	}
	isOption := func(arg string) bool { return arg == "" || arg[0] == '-' }
	namesTarget := func(arg string) bool {
		return strings.HasPrefix(arg, "--t") || isOption(arg) && !strings.HasPrefix(arg, "--") && strings.Contains(arg, "t")
	}
	args := argumentsOf(by.id())[1:]
	targetIsLast := !slices.ContainsFunc(args, namesTarget)
	if args = slices.DeleteFunc(args, isOption); targetIsLast && len(args) > 0 {
		args = args[:len(args)-1]
	}
	if len(args) > 1 {
		args = slices.DeleteFunc(args, func(arg string) bool { return path.Base(arg) != name })
	}
	cwd, err := os.Readlink("/proc/" + strconv.FormatUint(uint64(by.id()), 10) + "/cwd")
	if err != nil || len(args) != 1 {
		return ""
	} else if path.IsAbs(args[0]) {
		return path.Clean(args[0])
	}
	return path.Join(cwd, args[0])
}
