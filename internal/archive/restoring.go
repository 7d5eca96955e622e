package archive

import (
	"context"
	"slices"

	"filippo.io/age"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// SettingAt returns the setting with which a restored cluster goes on in this archive, which was read at a location.
// The saved setting names another place, or none, if the archive has been moved, copied or imported since.
func (a *Archive) SettingAt(location string, saved *wire.Archive) *wire.Archive {
	location = bucket.Resolve(location, saved.GetLocation())
	recipients := saved.GetRecipients()
	if !a.hasKeys(fingerprint(recipients)) {
		recipients = recipientsOf(a.identities)
	}
	if a.isBackup() || location == saved.GetLocation() && slices.Equal(recipients, saved.GetRecipients()) {
		return saved
	}
	setting := &wire.Archive{Location: location, Recipients: recipients, Version: a.End.Index}
	if a.hasKeys(fingerprint(recipients)) { // or else wrong_key holds retention, until the operator names the spare keys too
		setting.Progress = &wire.ArchiveProgress{Epoch: a.Epoch, Manifest: a.Name, After: a.Start.Position, Index: a.End.Index, Position: a.End.Position}
	}
	return setting
}

func recipientsOf(identities []age.Identity) (recipients []string) {
	for _, identity := range identities {
		switch key := identity.(type) {
		case *age.HybridIdentity:
			recipients = append(recipients, key.Recipient().String())
		case *age.X25519Identity:
			recipients = append(recipients, key.Recipient().String())
		}
	}
	slices.Sort(recipients)
	return slices.Compact(recipients)
}

// Hides returns the last epoch that had records of its own, if this one undid some and has none. It may then be a restore that was given up.
func (a *Archive) Hides(ctx context.Context) (earlier EarlierEpoch, hides bool) {
	cluster := a.Snapshot.Checkpoint.Cluster
	end := a.End.Position
	if n := len(a.Earlier); n > 0 && (cluster.KeysSuspended || state.AwaitsRejoins(cluster) || a.endsWithBatchOf(ctx, a.Earlier[n-1])) { // so it has taken no write
		end = min(end, a.Earlier[n-1].KeptThrough)
	}
	for i, e := range slices.Backward(a.Earlier) {
		if end > e.KeptThrough {
			break
		} else if hadRecords := i == 0 || e.Last > a.Earlier[i-1].KeptThrough; hadRecords {
			return e, e.Last > end
		}
	}
	return earlier, false
}

// endsWithBatchOf reports whether the last record is seen to be an earlier epoch's, as a salvage keeps them past its first loss.
func (a *Archive) endsWithBatchOf(ctx context.Context, e EarlierEpoch) bool {
	last := a.End.Position
	if last <= e.KeptThrough || last > e.Last {
		return false
	}
	earlier, err := a.OpenEarlier(ctx, e)
	if err != nil {
		return false
	}
	own := a.batchAt(ctx, last)
	return own != nil && proto.Equal(own, earlier.batchAt(ctx, last))
}

// batchAt is nil if that cannot be read.
func (a *Archive) batchAt(ctx context.Context, position uint64) *raftpb.Entry {
	for part := range a.Read(ctx, func(r *Ref) bool { return r.After.Position < position && position <= r.Through.Position }) {
		if i, _ := slices.BinarySearch(part.ends, position); i < len(part.Entries) {
			return part.Entries[i]
		}
	}
	return nil
}
