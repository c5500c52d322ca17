package archive

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// partBytes is the size of one part of an upload. An object has at most 10,000.
	partBytes = 16 << 20
	// abandonedMultipartAge exceeds the duration of any upload. A listing has only the time at which one began.
	abandonedMultipartAge = 24 * time.Hour
	// s3AttemptCount is small, because a Writer repeats what fails, and logs the cause.
	s3AttemptCount = 3
)

// S3Config locates a Store in an S3-compatible service. Nothing has a default, so the client contacts only Endpoint, or the bucket's host below it.
type S3Config struct {
	// Endpoint is an http or https URL without a path.
	Endpoint string
	// Prefix is a directory in Bucket, or "".
	Bucket, Prefix string
	// UsesVirtualHost puts Bucket in the host name. Otherwise that applies only to the services that the library knows.
	UsesVirtualHost bool
	// Region is requested from Endpoint if it is "".
	Region      string
	Credentials *credentials.Credentials
	// CanRotateCredentials means that Credentials may become valid again after a rejection.
	CanRotateCredentials bool
	// Authorities replaces those of the system, unless it is nil.
	Authorities *x509.CertPool
}

// S3 is a Store in a bucket.
type S3 struct {
	client *minio.Client
	// prefix is "" or ends with a slash.
	bucket, prefix       string
	stallTimeout         time.Duration
	canRotateCredentials bool
}

// OpenS3 checks that the bucket of config exists, and that the credentials may list it.
func OpenS3(ctx context.Context, config S3Config) (*S3, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", config.Endpoint)
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	if isSecure && config.Authorities != nil {
		transport.TLSClientConfig.RootCAs = config.Authorities
	}
	options := &minio.Options{Creds: config.Credentials, Secure: isSecure, Region: config.Region, Transport: transport, MaxRetries: s3AttemptCount}
	if config.UsesVirtualHost {
		options.BucketLookup = minio.BucketLookupDNS
	}
	client, err := minio.New(endpoint.Host, options)
	if err != nil {
		return nil, err
	}
	store := &S3{client: client, stallTimeout: downloadStallTimeout, canRotateCredentials: config.CanRotateCredentials, bucket: config.Bucket, prefix: strings.TrimLeft(strings.Trim(config.Prefix, "/")+"/", "/")}
	_, err = store.List(ctx, "")
	return store, err
}

// needsRestart reports whether err is about keys or authorities that only a new process reads again.
func (s *S3) needsRestart(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	rejection, _ := errors.AsType[minio.ErrorResponse](err)
	return isUntrusted || !s.canRotateCredentials && slices.Contains([]string{"ExpiredToken", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch"}, rejection.Code)
}

// List implements Store.
func (s *S3) List(ctx context.Context, directory string) (entries []Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, fullTimeout)
	defer cancel()
	prefix := s.prefix + strings.TrimLeft(directory+"/", "/")
	for listed := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if listed.Err != nil {
			return nil, fmt.Errorf("list s3://%s/%s: %w", s.bucket, prefix, listed.Err)
		}
		entries = append(entries, Entry{Name: strings.TrimSuffix(strings.TrimPrefix(listed.Key, prefix), "/"), ByteCount: listed.Size, Fingerprint: listed.ETag + listed.LastModified.String()})
	}
	// The iterator ends without an error if ctx does.
	return entries, ctx.Err()
}

// Open implements Store.
func (s *S3) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return &s3Download{ctx: ctx, store: s, key: s.prefix + name}, nil
}

// Remove implements Store.
func (s *S3) Remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	return s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
}

// RemoveAbandonedUploads implements Store. It leaves the uploads of other programs.
func (s *S3) RemoveAbandonedUploads(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, fullTimeout)
	defer cancel()
	for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, s.prefix, true) {
		err = errors.Join(err, upload.Err)
		directory, _, _ := strings.Cut(strings.TrimPrefix(upload.Key, s.prefix), "/")
		if _, isOwn := parseTimeline(directory); isOwn && !upload.Initiated.IsZero() && time.Since(upload.Initiated) > abandonedMultipartAge {
			err = errors.Join(err, minio.Core{Client: s.client}.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID))
		}
	}
	return err
}
