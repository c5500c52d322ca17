package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/spf13/cobra"
	"gopkg.in/ini.v1"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/storage/archive"
)

// storeOpenTimeout bounds the first request to an S3 endpoint.
const storeOpenTimeout = 30 * time.Second

// storeFlags has the flags with which a subcommand reaches an s3:// location. Their variables are those of AWS's tools.
type storeFlags struct {
	endpoint, region, credentialsFile, caFile string
	usesVirtualHost                           bool
}

func (f *storeFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.endpoint, "s3-endpoint", cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), "URL of the service of an s3:// location, which has no default (AWS_ENDPOINT_URL)")
	flags.BoolVar(&f.usesVirtualHost, "s3-virtual-host", false, "send requests to BUCKET.HOST, for a service that rejects the bucket in the path")
	flags.StringVar(&f.region, "s3-region", os.Getenv("AWS_REGION"), "region of the bucket, if the endpoint does not report it (AWS_REGION)")
	flags.StringVar(&f.credentialsFile, "s3-credentials-file", os.Getenv("AWS_SHARED_CREDENTIALS_FILE"),
		"file in AWS's format, used instead of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; AWS_PROFILE selects its section (AWS_SHARED_CREDENTIALS_FILE)")
	flags.StringVar(&f.caFile, "s3-cacert", os.Getenv("AWS_CA_BUNDLE"), "authorities that sign the endpoint's certificate (AWS_CA_BUNDLE)")
}

// openStore opens location, which is a directory or s3://BUCKET/PREFIX.
func (f *storeFlags) openStore(ctx context.Context, location string) (archive.Store, error) {
	scheme, path, isURL := strings.Cut(location, "://")
	switch {
	case !isURL && location != "":
		return archive.Directory(location), nil
	case scheme != "s3":
		return nil, fmt.Errorf("the location is %q, expected a directory or s3://BUCKET/PREFIX", location)
	case f.endpoint == "":
		return nil, errors.New("an s3:// location needs --s3-endpoint or AWS_ENDPOINT_URL")
	}
	settings := archive.S3Config{Endpoint: f.endpoint, Region: f.region, UsesVirtualHost: f.usesVirtualHost, CanRotateCredentials: f.credentialsFile != ""}
	settings.Bucket, settings.Prefix, _ = strings.Cut(path, "/")
	var err error
	if settings.Credentials, err = f.loadCredentials(); err != nil {
		return nil, err
	}
	if f.caFile != "" {
		if settings.Authorities, err = config.ReadAuthorities(f.caFile); err != nil {
			return nil, fmt.Errorf("--s3-cacert: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeOpenTimeout)
	defer cancel()
	return archive.OpenS3(ctx, settings)
}

// loadCredentials returns only keys that the operator gave, so that no request goes to an instance metadata service or an identity provider.
func (f *storeFlags) loadCredentials() (*credentials.Credentials, error) {
	getKeys, err := config.WatchFiles("--s3-credentials-file", []string{f.credentialsFile}, slog.Default(), f.readKeys)
	return credentials.New(keyProvider(getKeys)), err
}

// keyProvider is a credentials.Provider that is called for each request, so that a rotation of the file takes effect.
type keyProvider func() credentials.Value

func (keyProvider) IsExpired() bool { return true }

func (p keyProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

func (p keyProvider) Retrieve() (credentials.Value, error) { return p(), nil }

func (f *storeFlags) readKeys() (credentials.Value, error) {
	keyID, secret, token := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	if f.credentialsFile != "" {
		file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true}, f.credentialsFile)
		if _, isUnreadable := errors.AsType[*os.PathError](err); isUnreadable {
			return credentials.Value{}, fmt.Errorf("--s3-credentials-file: %w", err)
		} else if err != nil {
			// The parser's error quotes a line, which may be the secret.
			return credentials.Value{}, fmt.Errorf("--s3-credentials-file %q is not an INI file", f.credentialsFile)
		}
		profile := file.Section(cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
		keyID, secret, token = profile.Key("aws_access_key_id").Value(), profile.Key("aws_secret_access_key").Value(), profile.Key("aws_session_token").Value()
	}
	if keyID == "" || secret == "" {
		return credentials.Value{}, errors.New("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
			"or --s3-credentials-file with aws_access_key_id and aws_secret_access_key in its section [default] or that of AWS_PROFILE")
	}
	return credentials.Value{AccessKeyID: keyID, SecretAccessKey: secret, SessionToken: token, SignerType: credentials.SignatureV4}, nil
}
