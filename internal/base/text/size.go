package text

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseBytes reads a size that a person has typed.
func ParseBytes(s string) (int64, error) {
	n, err := humanize.ParseBytes(s)
	if err != nil || n > 1<<62 || strings.Contains(s, ",") { // It would read 0,5GB as 5GB.
		return 0, fmt.Errorf("%.80q is not a size such as 500kB, 2MB or 1GiB", s)
	}
	return int64(n), nil
}
