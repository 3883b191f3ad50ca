package client

import (
	"net"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// Release 0.2.0 hangs up on a report with a field more.
func TestAHubOfVersion2IsNotSentTheIgnoredCount(t *testing.T) {
	for protocol, want := range map[string]int{link.ProtoHub2: 1, link.ProtoHub: 2} {
		near, far := net.Pipe()
		go func() { _, _, _ = link.Server(t.Context(), far, org.NewKey(), protocol) }()
		secure, _, err := link.ClientOf(t.Context(), near, org.NewKey(), "", link.ProtoHub, link.ProtoHub2)
		must.Get(0, err)
		a := &attachment{conn: wire.NewConn(secure, wire.MaxFrame)}
		var fields, condition []cbor.RawMessage
		must.Get(0, cbor.Unmarshal(must.Get(cbor.Marshal(a.reportOf(&dossier.Condition{Ignored: 7}, ""))), &fields))
		if must.Get(0, cbor.Unmarshal(fields[0], &condition)); len(fields) != want || len(condition) != 4 {
			t.Errorf("under %s a report has %d fields, and its condition %d", protocol, len(fields), len(condition))
		}
		a.close()
	}
}
