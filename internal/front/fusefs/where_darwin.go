package fusefs

// follow takes a mount point to stay where it is. See the one for Linux.
func follow(dir string) (where func() string, stop func(), _ error) {
	return func() string { return dir }, func() {}, nil
}
