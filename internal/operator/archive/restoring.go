package archive

import (
	"slices"

	"filippo.io/age"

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
func (a *Archive) Hides() (earlier EarlierEpoch, hides bool) {
	cluster := a.Snapshot.Checkpoint.Cluster
	end := a.End.Position
	if n := len(a.Earlier); n > 0 && (cluster.KeysSuspended || state.AwaitsRejoins(cluster)) { // so it has taken no write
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
