package embedded

import (
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// login mirrors the token that clientv3 keeps in per-call credentials, which an interceptor cannot read.
type login struct {
	// username is the initial one. It is empty unless clientv3 logs in.
	username string
	token    atomic.Pointer[string]
}

func (l *login) initialize(config *clientv3.Config) {
	if config.Password != "" {
		l.username = config.Username
	}
	l.setToken(config.Token)
}

func (l *login) getToken() string { return *l.token.Load() }

func (l *login) setToken(token string) { l.token.Store(&token) }

// recordOutcome takes the result of an Authenticate call. That of another user, which the program makes itself, changes nothing.
// client is nil during clientv3.New. Afterwards the program may change its Username, which clientv3 reads for each login.
func (l *login) recordOutcome(client *clientv3.Client, request *pb.AuthenticateRequest, response *pb.AuthenticateResponse, err error) {
	switch {
	case l.username == "" || client != nil && request.Name != client.Username:
	case err == nil:
		l.setToken(response.Token)
	case errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled):
		l.setToken("")
	}
}
