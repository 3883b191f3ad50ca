package blob

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"
)

var addressing = map[string]minio.BucketLookupType{
	"": minio.BucketLookupAuto, "auto": minio.BucketLookupAuto, "path": minio.BucketLookupPath, "virtual": minio.BucketLookupDNS,
}

// newClient returns a client of the store that the environment names.
func newClient(getenv func(string) string, transport http.RoundTripper) (*minio.Client, error) {
	id, secret, token := getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"), getenv("AWS_SESSION_TOKEN")
	if id == "" || secret == "" {
		return nil, errors.New("a bucket needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	endpoint, err := url.Parse(cmp.Or(getenv("AWS_ENDPOINT_URL_S3"), getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.RawQuery+endpoint.Fragment != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must look like https://HOST, http://HOST:PORT or https://HOST/PATH")
	}
	lookup, known := addressing[strings.ToLower(getenv("AWS_S3_ADDRESSING_STYLE"))]
	if !known {
		return nil, errors.New("AWS_S3_ADDRESSING_STYLE must be auto, path or virtual")
	}
	if path := strings.TrimRight(endpoint.Path, "/"); path != "" {
		transport = underPath{transport, path, id, secret, token}
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(id, secret, token),
		Region: cmp.Or(getenv("AWS_REGION"), getenv("AWS_DEFAULT_REGION")),
		Secure: endpoint.Scheme == "https", Transport: transport, BucketLookup: lookup,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	return client, nil
}

// underPath puts an endpoint's path before each request's, which the library cannot do.
// A signature covers the path, so it has each signed again.
type underPath struct {
	http.RoundTripper
	path              string
	id, secret, token string
}

func (u underPath) RoundTrip(r *http.Request) (*http.Response, error) {
	// The library may have asked the store for the region. It is in "Credential=ID/DATE/REGION/s3/aws4_request".
	scope, _, _ := strings.Cut(r.Header.Get("Authorization"), "/s3/aws4_request")
	region := scope[strings.LastIndex(scope, "/")+1:]
	r = r.Clone(r.Context())
	r.URL.Path, r.URL.RawPath = u.path+r.URL.Path, (&url.URL{Path: u.path}).EscapedPath()+r.URL.EscapedPath()
	return u.RoundTripper.RoundTrip(signer.SignV4(*r, u.id, u.secret, u.token, region))
}
