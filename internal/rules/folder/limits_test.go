package folder

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
)

func TestPathsPastTheLimitsAreRefusedBeforeAnyWork(t *testing.T) {
	long := strings.Repeat(strings.Repeat("n", MaxName)+"/", 127) + strings.Repeat("n", MaxName)
	for path, want := range map[string]error{
		strings.Repeat("d/", MaxDepth):   nil,
		strings.Repeat("d/", MaxDepth+1): ErrPathTooLong,
		long:                             nil,
		long + "/n":                      ErrPathTooLong,
	} {
		put, mkdir := newTree().At(DirID{}).Plan(rand.Reader, 0), newTree().At(DirID{}).Plan(rand.Reader, 0)
		for p, err := range map[*Plan]error{put: put.Put(path, Write{}), mkdir: mkdir.Mkdir(path, Attrs{}, true)} {
			if !errors.Is(err, want) || want != nil && len(p.Drafts) > 0 {
				t.Errorf("%d bytes: got %v and %d drafts, want %v", len(path), err, len(p.Drafts), want)
			}
		}
	}
}
