package bucket

import (
	"cmp"
	"errors"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const maxLocationBytes = 512

// These do not quote the location, since a wrong one may hold a secret.
var (
	errForm   = errors.New("a location is s3://BUCKET/PREFIX, optionally with ?endpoint=URL&region=NAME, or file:///ABSOLUTE/PATH")
	errSecret = errors.New("a location must hold no credentials; put them in the environment or in an AWS credentials file")
)

// Location says where a bucket is. It holds no secret.
type Location struct {
	bucket           string // empty for a folder
	path             string
	endpoint, region string
}

// IsLocation tells a location, valid or not, from a path.
func IsLocation(text string) bool { return strings.Contains(text, "://") }

// Parse reads a location.
func Parse(text string) (Location, error) {
	u, err := url.Parse(text)
	if err != nil || u.Fragment != "" || len(text) > maxLocationBytes {
		return Location{}, errForm
	}
	if u.User != nil {
		return Location{}, errSecret
	}
	if u.Scheme == "file" && u.Host == "" && u.RawQuery == "" && path.IsAbs(u.Path) {
		return Location{path: path.Clean(u.Path)}, nil
	}
	query, err := url.ParseQuery(u.RawQuery)
	l := Location{bucket: u.Host, path: path.Clean("/" + u.Path), endpoint: strings.TrimSuffix(query.Get("endpoint"), "/"), region: query.Get("region")}
	query.Del("endpoint")
	query.Del("region")
	if err != nil || u.Scheme != "s3" || len(query) > 0 || s3utils.CheckValidBucketNameStrict(l.bucket) != nil {
		return Location{}, errForm
	}
	if l.endpoint != "" {
		_, err = parseEndpoint(l.endpoint)
	}
	return l, err
}

func parseEndpoint(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	switch {
	case err == nil && u.User != nil:
		return nil, errSecret
	case err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http" || strings.TrimSuffix(text, "/") != u.Scheme+"://"+u.Host:
		return nil, errors.New("an endpoint is https://HOST or http://HOST, optionally with a port")
	}
	return u, nil
}

// Resolve spells a location for other processes. It prefers the spelling that they know, if that means the same here.
func Resolve(text, known string) string {
	l, err := Parse(text)
	if err != nil {
		return text
	}
	if k, err := Parse(known); err == nil && k.bucket == l.bucket && k.path == l.path && k.server() == l.server() {
		return known
	}
	if l.bucket != "" && l.server() != amazon { // their environment may not name it
		l.endpoint = l.server()
	}
	return l.String()
}

func (l Location) server() string {
	return strings.TrimSuffix(cmp.Or(l.endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), amazon), "/")
}

// String gives equal locations one spelling.
func (l Location) String() string {
	if l.bucket == "" {
		return (&url.URL{Scheme: "file", Path: l.path}).String()
	}
	var query []string
	if l.endpoint != "" {
		query = append(query, "endpoint="+l.endpoint)
	}
	if l.region != "" {
		query = append(query, "region="+url.QueryEscape(l.region))
	}
	return (&url.URL{Scheme: "s3", Host: l.bucket, Path: strings.TrimSuffix(l.path, "/"), RawQuery: strings.Join(query, "&")}).String()
}
