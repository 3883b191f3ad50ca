package directory

import (
	"fmt"
	"path/filepath"

	"lockbox/internal/base/disk"
)

// WritePageOf030 writes active people as 0.3.0 left them after a rename from one name to another, which is also their id.
func WritePageOf030(home string, renames ...[2]string) error {
	var page []*record
	for _, names := range renames {
		page = append(page, &record{
			Person: Person{ID: names[1], UserName: names[1], Active: true},
			Names:  []userName{{Name: names[0], Claim: 1}, {Name: names[1], Claim: 2}},
		})
	}
	return writeFile(disk.Dir(filepath.Join(home, "directory")), fmt.Sprintf(pageFile, 0), page)
}
