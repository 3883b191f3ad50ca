package judge

import (
	"slices"
	"testing"
)

func doctored(doctors ...doctor) []Violation {
	record := honest()
	all(doctors...)(record)
	return Judge(record)
}

func breaks(found []Violation, rule Rule) bool {
	return slices.ContainsFunc(found, func(v Violation) bool { return v.Rule == rule })
}

func TestTheHonestRecordPasses(t *testing.T) {
	if found := doctored(); found != nil {
		t.Error(found)
	}
}

func TestEachRuleCanFail(t *testing.T) {
	for _, c := range faults {
		if found := doctored(c.doctor); !breaks(found, c.rule) {
			t.Errorf("%s: got %v, want %q", c.name, found, c.rule)
		}
	}
	for rule := range checkOf {
		if !slices.ContainsFunc(faults, func(c fault) bool { return c.rule == rule }) {
			t.Errorf("no doctored record breaks %q", rule)
		}
	}
}

func TestEachExcuseDecides(t *testing.T) {
	for _, c := range excuses {
		if found := doctored(c.fault); !breaks(found, c.rule) {
			t.Errorf("%s: without it got %v, want %q", c.name, found, c.rule)
		}
		if found := doctored(c.fault, c.excuse); breaks(found, c.rule) {
			t.Errorf("%s is no excuse: %v", c.name, found)
		}
	}
}
