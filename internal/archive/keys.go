package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/bucket"
)

const maxRecipients = 16

// Normalize checks a setting, and gives equal ones one spelling. No error quotes it, in case a secret was given by mistake.
func Normalize(set *api.SetArchive) error {
	if set.Location == "" && set.Replace && len(set.Recipients) == 0 {
		return nil
	}
	location, err := bucket.Parse(set.Location)
	if err != nil {
		return api.FieldErrorf(api.Malformed, "set_archive.location", "%v", err)
	}
	recipients, err := parseRecipients(set.Recipients)
	if err == nil && (set.NoEncryption == (len(recipients) > 0) || len(recipients) > maxRecipients) {
		err = fmt.Errorf("give 1 to %d of them, or else no_encryption", maxRecipients)
	}
	if err == nil {
		_, err = encrypt(recipients, nil) // age refuses some mixtures of kinds
	}
	if err != nil {
		return api.FieldErrorf(api.Malformed, "set_archive.recipients", "%v", err)
	}
	set.Location, set.Recipients = location.String(), slices.Compact(slices.Sorted(slices.Values(set.Recipients)))
	return nil
}

func parseRecipients(texts []string) (recipients []age.Recipient, err error) {
	for _, text := range texts {
		parsed, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // most existing keys are X25519
		if err != nil || strings.ContainsAny(text, " \t\r\n") {
			return nil, errors.New("a recipient is mistyped, or is no public key of age; those begin with age1")
		}
		recipients = append(recipients, parsed...)
	}
	return recipients, nil
}

// ReadIdentities reads the secret keys in a file, or none if the path is empty. No error quotes the file or the path, which may be a key.
func ReadIdentities(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.New("must name a file that can be read")
	}
	defer file.Close()
	identities, err := age.ParseIdentities(file)
	if err != nil {
		return nil, errors.New("names a file that holds something other than secret keys of age")
	}
	return identities, nil
}

// fingerprint tells sets of recipients apart, and does not give them away.
func fingerprint(recipients []string) string {
	if len(recipients) == 0 {
		return "plain"
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(recipients, "\n"))))
}

func sizeOf(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// encrypt only joins the parts if there are no recipients.
func encrypt(recipients []age.Recipient, parts [][]byte) ([]byte, error) {
	if len(recipients) == 0 {
		return slices.Concat(parts...), nil
	}
	size := sizeOf(parts)
	sealed := bytes.NewBuffer(make([]byte, 0, size+size>>11+2048*len(recipients))) // with room for age's tags and header
	w, err := age.Encrypt(sealed, recipients...)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return nil, err
		}
	}
	err = w.Close()
	return sealed.Bytes(), err
}

// decrypt overwrites sealed, so that an object takes its memory only once. The text never overtakes what has been read.
func decrypt(identities []age.Identity, sealed []byte) ([]byte, error) {
	if len(identities) == 0 {
		return nil, problemf(api.ArchiveWrongKey, "the archive is encrypted; name the file with its secret key in --identity")
	}
	r, err := age.Decrypt(bytes.NewReader(sealed), identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, problemf(api.ArchiveWrongKey, "the archive is encrypted for another key")
	} else if err != nil {
		return nil, err
	}
	plain := bytes.NewBuffer(sealed[:0])
	_, err = io.Copy(struct{ io.Writer }{plain}, r) // a reader may scribble on all of the room that ReadFrom would give it
	return plain.Bytes(), err
}

// chunkBytes is how much age seals at a time.
const chunkBytes = 64 << 10

// decryptAround gives zeros for the chunks that are damaged. If the last is, it gives only all before any damage, and no size.
func decryptAround(identities []age.Identity, sealed []byte) (plain []byte, size int) {
	r, length, err := age.DecryptReaderAt(bytes.NewReader(sealed), int64(len(sealed)), identities...)
	if err != nil {
		plain, _ = decrypt(identities, sealed)
		return plain, 0
	}
	plain = make([]byte, length)
	for at := int64(0); at < length; at += chunkBytes {
		_, _ = r.ReadAt(plain[at:min(at+chunkBytes, length)], at)
	}
	return plain, len(plain)
}
