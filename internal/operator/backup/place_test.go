package backup

import (
	"errors"
	"os"
	"testing"
)

func TestASweepSparesSnapshotsAndASuccessorsObjects(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	const object, snapshot = "records/0/1", "records/.snapshot/1"
	if err := errors.Join(root.MkdirAll("records/0", 0o700), root.MkdirAll("records/.snapshot", 0o700), root.WriteFile(object, nil, 0o600), root.WriteFile(snapshot, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, displaced := range []error{errors.New("taken"), nil} {
		err := deleteBelow(root, "records", func(string) bool { return true }, func() error { return displaced })
		_, objectGone := root.Stat(object)
		if _, snapshotGone := root.Stat(snapshot); !errors.Is(err, displaced) || (objectGone == nil) != (displaced != nil) || snapshotGone != nil {
			t.Errorf("a writer that was told %v ended with %v: %v, %v", displaced, err, objectGone, snapshotGone)
		}
	}
}
