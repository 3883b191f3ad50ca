package sheet

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func summary(text string) string {
	rows, err := Read(strings.NewReader(text), nobody, "user", "device")
	if err != nil {
		return err.Error()
	}
	var out []string
	for _, r := range rows {
		if r.Err != nil {
			out = append(out, fmt.Sprintf("line %d: %v", r.Line, r.Err))
		} else {
			out = append(out, strings.Join(r.Cells, "/"))
		}
	}
	return strings.Join(out, " + ")
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("user\tdevice\r\nzoë\tlaptop\r\n007\told pc\r\n")
	for name, text := range map[string]string{
		"plain":         "user,device\nzoë,laptop\n007,old pc",
		"excel":         "\ufeffUser,Device\r\nzoë,laptop\r\n007,old pc\r\n,\r\n",
		"semicolons":    "sep=;\nuser;device;note\nzoë;laptop;a,b\n007;old pc;\n",
		"unicode text":  utf16,
		"old mac":       "user,device\rzoë,laptop\r007,old pc\r",
		"title":         "Lost \"laptops\", May\n\n,,\n,device,user\n,laptop,zoë\n\n,old pc,007\n",
		"padded":        " user , device \n zoe\u0308\u00a0, \"laptop\"\n007,old\u00a0pc,,\n",
		"forced text":   "user,device\nzoë,laptop\n\"=\"\"007\"\"\",old pc\n",
		"pasted twice":  "user,device\nzoë,laptop\nuser,device\n007,old pc\n",
		"note of lines": "user,note,device\nzoë,\"left on\na train\",laptop\n007,,old pc\n",
	} {
		if got := summary(text); got != "zoë/laptop + 007/old pc" {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestBadRowsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"name,device\na,b":              "no row has the headings",
		"user,user,device\na,b,c":       "line 1 has two columns",
		"user,device\na,b\n\nc\n":       "a/b + line 4: its device is empty",
		"user,device\nSmith, J,pc\n":    "line 2: it has 3 cells under 2 headings",
		"user,device\nzo\xeb,pc\n":      "line 2: its user \"zo\\xeb\" is not UTF-8",
		"user,device\na,1.23E+11\n":     "line 2: its device \"1.23E+11\" was mangled",
		"user,device\na,---\n":          "line 2: its device \"---\" is not a name",
		"user,device\n#N/A,pc\n":        "line 2: its user \"#N/A\" was mangled",
		"user,device\na,13\" pc\nb,c\n": "line 2: a quotation mark is out of place",
		"user,device\na,\"pc\nb,c\n":    "line 2 opens a quotation mark",
	} {
		if got := summary(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestFormulasStayText(t *testing.T) {
	var out bytes.Buffer
	if err := Write(&out, [][]string{{"user", "device"}, {"=1+1", "'@x"}}); err != nil {
		t.Fatal(err)
	}
	if got := out.String(); got != "user,device\n'=1+1,''@x\n" || summary(got) != "=1+1/'@x" {
		t.Fatalf("wrote %q, which reads as %s", got, summary(got))
	}
}

func FuzzRead(f *testing.F) {
	f.Add("title\nuser;device\r\n\"a\";b\n\"")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := Read(strings.NewReader(text), nobody, "user", "device")
		for _, r := range rows {
			if r.Line < 2 || r.Err == nil && (r.Cells[0] == "" || r.Cells[1] == "") {
				t.Fatalf("got row %+v", r)
			}
		}
	})
}

func TestRowsThatAreNoPeopleAreNamed(t *testing.T) {
	for list, want := range map[string]string{
		"a@x.example\nTotal\nErr:502\nAnn Lee <ann@x.example>\no'b+c@x.example": "3 4 5",
		"a@x.example\nb@x.example\nSales team\nmailto:c@x.example\n#ÜBERLAUF!":  "4 5 6",
		"a@x.example\na@x.example; b@x.example\nb@x.example (left)\n2":          "3 4 5",
		"ann\nBob Lee\n007\nc@x.example\nGrand Total\n(4 rows)\nCount Basie":    "6 7",
	} {
		rows, err := ReadNewcomers(strings.NewReader("user,note\n"+list), nobody, "user")
		CheckPeople(rows)
		var bad []string
		for _, r := range rows {
			if r.Err != nil {
				bad = append(bad, fmt.Sprint(r.Line))
			}
		}
		if got := strings.Join(bad, " "); err != nil || got != want {
			t.Errorf("%q: the bad lines are %s, want %s; %v", list, got, want, err)
		}
	}
}

func TestMemoryIsBounded(t *testing.T) {
	const size = 16 << 20
	fill := func(unit string) string { return strings.Repeat(unit, size/len(unit)) }
	for name, text := range map[string]string{
		"commas":        fill(","),
		"a row of them": "user,device\n" + fill(","),
		"over lines":    "user,device\n" + fill("\"\n\","),
		"tiny rows":     "user,device\n" + fill("a\n"),
		"bad quotes":    "user,device\n" + fill("a\"\n"),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Read(strings.NewReader(text), nobody, "user", "device")
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 16*size {
			t.Errorf("%s: allocated %d MiB in all, and gave %v", name, used>>20, err)
		}
	}
}
