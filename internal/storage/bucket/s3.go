package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5" // buckets with Object Lock demand it, and no trim relies on it
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	amazon = "https://s3.amazonaws.com"
	// requestStall is how long the attempts at one request may move no byte. An upload's last bytes wait in buffers for a part of that.
	requestStall = 2 * time.Minute
	attempts     = 4
	// A listing reads at least orderedNames, to see that the store sorts them. S3 gives at most pageNames at a time.
	orderedNames, pageNames = 16, 1000
)

var errUnordered = errors.New("the store does not list names in order, so the newest upload cannot be found; on AWS, use a general purpose bucket")

var errBareNotFound = errors.New("the endpoint answered 404 without an S3 error, as a proxy with no route to the store does")

// transport is shared, so that a bucket can be opened anew for fresh credentials and keep its connections.
var transport = sync.OnceValues(func() (*http.Transport, error) {
	t, err := minio.DefaultTransport(true)
	if err == nil {
		t.ResponseHeaderTimeout = 0 // it runs while an upload still waits in buffers, and a watch ends any stall
	}
	return t, err
})

type s3 struct {
	client         *minio.Core
	bucket, prefix string
	sessionToken   string
}

// hide ends an error, which goes into the log, before the one secret that a request carries.
// Some stores and proxies quote the request, and the quote may be cut short.
func (s *s3) hide(err error) error {
	const telltale = 12
	if err != nil && s.sessionToken != "" {
		if before, _, found := strings.Cut(err.Error(), s.sessionToken[:min(len(s.sessionToken), telltale)]); found {
			return errors.New(before + "[hidden]")
		}
	}
	return err
}

func openS3(l Location) (Bucket, error) {
	endpoint, err := parseEndpoint(l.server())
	if err != nil {
		return nil, err
	}
	// Neither provider asks a cloud's metadata address.
	secrets := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &sharedFiles{}})
	found, err := secrets.GetWithContext(nil)
	if err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, errNoCredentials
	}
	shared, err := transport()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: secrets, Secure: endpoint.Scheme == "https", Region: cmp.Or(l.region, os.Getenv("AWS_REGION")), Transport: shared, MaxRetries: attempts,
	})
	return &s3{client: client, bucket: l.bucket, prefix: strings.TrimLeft(l.path+"/", "/"), sessionToken: found.SessionToken}, err
}

func (s *s3) Put(ctx context.Context, name string, data []byte) (err error) {
	ctx, moving := newWatch(ctx, requestStall)
	defer moving.end(&err)
	sum := md5.Sum(data)
	_, err = s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(sum[:]), "", minio.PutObjectOptions{DisableContentSha256: true, Progress: moving})
	return s.hide(err)
}

func (s *s3) Get(ctx context.Context, name string, w io.Writer) (err error) {
	ctx, moving := newWatch(ctx, requestStall)
	defer moving.end(&err)
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if answer := minio.ToErrorResponse(err); answer.Code == minio.NoSuchKey {
		// The library gives that code to a proxy's 404 too, for which a salvage must not give records up.
		if answer.XMLName.Local == "" {
			return errBareNotFound
		}
		return fmt.Errorf("%s: %w", name, ErrNotFound)
	} else if err != nil {
		return s.hide(err)
	}
	defer body.Close()
	_, err = io.Copy(io.MultiWriter(moving, w), body)
	return err
}

func (s *s3) First(ctx context.Context, folder string, limit int) (names []string, err error) {
	ctx, moving := newWatch(ctx, requestStall)
	defer moving.end(&err)
	wanted := max(limit, orderedNames)
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + folder + "/", Recursive: true, MaxKeys: min(wanted, pageNames)}) {
		if object.Err != nil {
			return nil, s.hide(object.Err)
		}
		name := strings.TrimPrefix(object.Key, s.prefix)
		if IsStray(name) { // some stores and tools also make names that end in a slash, for folders
			continue
		}
		if names = append(names, name); len(names) == wanted {
			break
		}
	}
	if !slices.IsSorted(names) {
		return nil, errUnordered
	}
	return names[:min(len(names), limit)], ctx.Err()
}
