package archive

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

func TestAManifestOfTheLastReleaseIsDatedOnlyIfItsClusterUploadedIt(t *testing.T) {
	r := &round{Uploader: &Uploader{}, store: store{bucket.Private(t.TempDir())}}
	snapshot, err := state.Found(state.Founding{Found: api.Found{Signatures: api.Ed25519}, LogID: api.LogID{1}, Members: []*wire.Member{{Name: "v1", Address: "v1:1", Voter: 1}}})
	upload := func(setting *wire.Archive, wantDate bool) string {
		t.Helper()
		snapshot.Checkpoint.Cluster.Archive, r.manifest = setting, &Manifest{Format: format, Time: time.Now()}
		if err == nil {
			err = r.saveState(t.Context(), snapshot)
		}
		if err == nil {
			err = r.putManifest(t.Context(), r.manifest, snapshot.Checkpoint.Cluster.IndexKey, "")
		}
		if err != nil {
			t.Fatal(err)
		}
		if a, err := Open(t.Context(), r.Bucket, nil, r.manifest.Name); err != nil || a.CompleteAsOf().IsZero() == wantDate {
			t.Errorf("with the setting %v, want a date: %t; the error is %v", setting, wantDate, err)
		}
		return r.manifest.Name
	}
	upload(nil, false)
	upload(&wire.Archive{Progress: &wire.ArchiveProgress{Manifest: "manifests/elsewhere"}}, false)
	upload(&wire.Archive{Progress: &wire.ArchiveProgress{Manifest: upload(&wire.Archive{}, true)}}, true)
}
