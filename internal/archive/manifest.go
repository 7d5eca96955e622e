package archive

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/bucket"
)

const (
	format = 1

	ownersFolder    = "claims"
	manifestsFolder = "manifests"
	draftsFolder    = "drafts"
	recordsFolder   = "records"
	listsFolder     = "lists"
	stateFolder     = "state"
	idsFolder       = "ids"
)

// Mark is a record.Mark.
type Mark struct {
	Index    uint64 `json:"index"`
	Term     uint64 `json:"term"`
	Position uint64 `json:"position"`
}

// Manifest is the whole archive at one moment.
type Manifest struct {
	Format int       `json:"format"`
	LogID  api.LogID `json:"log_id"`
	Epoch  uint64    `json:"epoch"`
	// OwnerFile is the object by which the log took the bucket.
	OwnerFile string    `json:"claim"`
	Encrypted bool      `json:"encrypted"`
	Time      time.Time `json:"time"` // by the uploader's clock, and only for people
	// AsOf is as CompleteAsOf returns it. Release 0.5.0 gave none.
	AsOf *time.Time `json:"as_of,omitempty"`

	// Records hold the entries after Start, through End.
	Start   Mark  `json:"start"`
	End     Mark  `json:"end"`
	Records []Ref `json:"records"`
	// TimesBefore is a timeindex.Summary of the records through Start.
	TimesBefore []byte `json:"times_before,omitempty"`
	// LastBatch is the SHA-256 of the entry that holds End's position, if the uploader had it.
	LastBatch []byte `json:"last_batch,omitempty"`
	// Trimmed is the last position that the cluster had trimmed.
	Trimmed uint64      `json:"trimmed"`
	State   *SavedState `json:"state,omitempty"`
	// FirstIDs are those of the records before Start. IDs reach a recent trim point, where a restore begins.
	FirstIDs *SavedIDs `json:"first_ids,omitempty"`
	IDs      *SavedIDs `json:"ids,omitempty"`
	// Mend is a random text that changes whenever a damaged object is replaced.
	Mend string `json:"mend,omitempty"`
	// Earlier are the epochs that were archived here before this one, oldest first.
	Earlier []EarlierEpoch `json:"earlier,omitempty"`

	// Name and signed are set once it is stored.
	Name   string `json:"-"`
	signed signedManifest
}

// EarlierEpoch says that the next epoch undid this one's records after KeptThrough. Its Manifest still lists them.
type EarlierEpoch struct {
	Epoch       uint64 `json:"epoch"`
	Manifest    string `json:"manifest"`
	KeptThrough uint64 `json:"kept_through"`
	Last        uint64 `json:"last_position"`
}

type signedManifest struct {
	Manifest json.RawMessage `json:"manifest"`
	MAC      []byte          `json:"mac"`
}

func mac(indexKey, manifest []byte) []byte {
	h := hmac.New(sha256.New, indexKey)
	h.Write([]byte("weir archive manifest\n"))
	h.Write(manifest)
	return h.Sum(nil)
}

// authenticate fails unless the manifest's writer knew the log's secret.
func (m *Manifest) authenticate(indexKey []byte) error {
	if !hmac.Equal(m.signed.MAC, mac(indexKey, m.signed.Manifest)) {
		return problemf(api.ArchiveDamaged, "no validator of this log wrote the manifest %s", m.Name)
	}
	return nil
}

// Restorable is false for a draft, which only saves an uploader's progress.
func (m *Manifest) Restorable() bool {
	return m.State != nil && (m.Start.Position == 0 || m.FirstIDs != nil)
}

// CompleteAsOf is a time before which nothing had committed that the manifest lacks, or zero if none is known.
func (m *Manifest) CompleteAsOf() time.Time {
	switch {
	case m.AsOf != nil:
		return *m.AsOf
	case m.State != nil && m.State.Index >= m.End.Index && !m.isBackup(): // the uploader had caught up, while a backup's label tells that
		return m.Time
	}
	return time.Time{}
}

// folder sorts before those of all earlier epochs.
func (m *Manifest) folder() string {
	if !m.Restorable() {
		return draftsFolder
	}
	return folderAfter(len(m.Earlier))
}

func folderAfter(earlierEpochs int) string {
	return fmt.Sprintf("%s/%08x", manifestsFolder, ^uint32(earlierEpochs))
}

// FindLateUploads adds to Earlier what each epoch uploaded during the first round of the next, which could not see that.
func (m *Manifest) FindLateUploads(ctx context.Context, b bucket.Bucket) (err error) {
	for i := 0; i < len(m.Earlier) && err == nil && !m.isBackup(); i++ {
		m.Earlier[i], err = store{b}.lastOf(ctx, m.Earlier[i], i)
	}
	return err
}

// lastOf does so for the epoch at one place in that list.
func (s store) lastOf(ctx context.Context, e EarlierEpoch, place int) (EarlierEpoch, error) {
	names, err := s.firstManifests(ctx, folderAfter(place), tried)
	if err != nil {
		return e, fmt.Errorf("listing the archive: %w", err)
	}
	for _, name := range names {
		if name >= e.Manifest {
			break
		}
		if m, err := s.getManifest(ctx, name); err == nil && m.Epoch == e.Epoch {
			return EarlierEpoch{e.Epoch, name, e.KeptThrough, m.End.Position}, nil
		} else if err != nil && !isDamage(err) {
			return e, err
		}
	}
	return e, nil
}

// putManifest counts its names down, so that a listing begins with the newest.
func (s store) putManifest(ctx context.Context, m *Manifest, indexKey []byte, listedFirst string) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	m.signed = signedManifest{body, mac(indexKey, body)}
	data, err := json.Marshal(m.signed)
	if err != nil {
		return err
	}
	rank := uint64(math.MaxUint32)
	if rest, sameEnd := strings.CutPrefix(listedFirst, m.folder()+"/"+spread(^m.End.Index)+"-"); sameEnd {
		digits, _, _ := strings.Cut(rest, "-")
		rank, _ = strconv.ParseUint(digits, 16, 32) // any rank will do beside a name that no validator made
		rank = max(rank, 1) - 1
	}
	o, err := s.putRanked(ctx, m.folder(), ^m.End.Index, uint32(rank), data)
	m.Name = o.Name
	return err
}

func (s store) getManifest(ctx context.Context, name string) (*Manifest, error) {
	m := &Manifest{Name: name}
	if err := s.getJSON(ctx, Object{Name: name}, &m.signed); err != nil {
		return nil, err
	}
	switch err := json.Unmarshal(m.signed.Manifest, m); {
	case m.Format > format:
		return nil, fmt.Errorf("the archive has format %d, and this release reads format %d; a newer release wrote it", m.Format, format)
	case err != nil || m.Format < 1 || !tiles(m.Records, m.Start, m.End):
		return nil, errMalformed(Object{Name: name})
	}
	return m, nil
}
