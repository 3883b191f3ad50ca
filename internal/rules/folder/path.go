package folder

import (
	"strings"
	"syscall"
)

// CleanPath drops empty and "." elements from path, so the root is "". It
// refuses ".." and anything else that cannot be a name.
func CleanPath(path string) (string, error) {
	path = strings.Trim(path, "/")
	clean := true
	for part := range strings.SplitSeq(path, "/") {
		if part == "" || part == "." {
			clean = false
		} else if err := checkName(part); err != nil {
			return "", err
		}
	}
	if clean {
		return path, nil
	}
	var parts []string
	for part := range strings.SplitSeq(path, "/") {
		if part != "" && part != "." {
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, "/"), nil
}

func checkName(name string) error {
	switch {
	case len(name) > MaxName:
		return syscall.ENAMETOOLONG
	case name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return syscall.EINVAL
	}
	return nil
}

func joinPath(dir, name string) string {
	if dir == "" {
		return name
	}
	return dir + "/" + name
}
