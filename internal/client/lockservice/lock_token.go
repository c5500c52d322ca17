package lockservice

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Members treat a proxy as a client, so they reject its calls once the JWT of a waiting Lock or
// Campaign has expired. Before it waits, the proxy therefore obtains a lock token for the existing key.
// With that lock token and the expired JWT, any member finishes the wait or deletes the key. Neither
// creates a key or changes a value, so a repeated or late copy is harmless. The wait writes the key only to
// void another call's claim, and the oldest key gets no further claim, so a lock token causes at most one write.
// See journal/bugs/bug-610-lock-beyond-token-ttl.md.

const lockTokenServiceName = "steadykv.LockTicket"

// The methods of lockTokenServiceName, which only members serve.
const issueMethodName, waitMethodName, deleteMethodName = "Issue", "Wait", "Delete"

var lockTokenMethods = []lockMethod{
	{lockTokenServiceName, issueMethodName, "Ticket", "Ticket", lockCall.serveLockTokenIssue, false},
	{lockTokenServiceName, waitMethodName, "Ticket", "Header", lockCall.serveLockTokenWait, false},
	{lockTokenServiceName, deleteMethodName, "Ticket", "Header", lockCall.serveLockTokenDelete, false},
}

// LockTokenAuthority signs and verifies the lock tokens of a member. subject identifies a key and its claim.
type LockTokenAuthority interface {
	// IssueLockToken returns nil unless the caller in ctx has a valid JWT, and the member can sign.
	IssueLockToken(ctx context.Context, subject []byte) []byte
	// VerifyLockToken returns a context whose calls ignore the expiry of the caller's JWT.
	VerifyLockToken(ctx context.Context, subject, lockToken []byte) (context.Context, error)
}

// LockTokenClient connects a proxy to the members' lockTokenServiceName.
type LockTokenClient interface {
	// NeedsLockToken reports whether the caller in ctx has a JWT that expires.
	NeedsLockToken(ctx context.Context) bool
	// CallMember repeats a call on one member after another, until one answers.
	CallMember(ctx context.Context, fullMethodName string, request, response proto.Message) error
}

func formatContenderKey(name []byte, lease int64) []byte {
	return fmt.Appendf(nil, "%s/%x", name, lease)
}

// readLockToken returns the fields of a "Lock token" message, and the subject of its signature.
func readLockToken(lockToken lockMessage) (self contender, claimRevision int64, subject []byte) {
	lease := lockToken.getField("lease").Int()
	self = contender{formatContenderKey(lockToken.getField("name").Bytes(), lease), lockToken.getField("rev").Int(), lease}
	claimRevision = lockToken.getField("claim_rev").Int()
	return self, claimRevision, fmt.Appendf(nil, "%d %d %s", self.createRevision, claimRevision, self.key)
}

// serveLockTokenIssue signs only past revisions of an existing key, so no lock token applies to a later key with that name.
func (c lockCall) serveLockTokenIssue(request lockMessage) error {
	self, claimRevision, subject := readLockToken(request)
	response, err := c.runIfPresent(self, self.newGet())
	if err != nil {
		return err
	}
	if !response.Succeeded || self.createRevision == 0 || claimRevision > response.Responses[0].GetResponseRange().Kvs[0].ModRevision {
		return errSessionExpired
	}
	return c.send(request.getField("name"), request.getField("lease"), request.getField("rev"), request.getField("claim_rev"),
		protoreflect.ValueOfBytes(c.lockTokenAuthority.IssueLockToken(c.ctx, subject)))
}

func (c lockCall) serveLockTokenWait(request lockMessage) (err error) {
	self, claimRevision, subject := readLockToken(request)
	if c.ctx, err = c.lockTokenAuthority.VerifyLockToken(c.ctx, subject, request.getField("signature").Bytes()); err != nil {
		return err
	}
	c.hasEffect, c.isAuthorizedByLockToken = true, true
	header, err := c.waitUntilOldest(request.getField("name").Bytes(), self, claimRevision)
	if err != nil {
		return err
	}
	return c.send(convertMessage(header))
}

func (c lockCall) serveLockTokenDelete(request lockMessage) (err error) {
	self, claimRevision, subject := readLockToken(request)
	if c.ctx, err = c.lockTokenAuthority.VerifyLockToken(c.ctx, subject, request.getField("signature").Bytes()); err != nil {
		return err
	}
	if _, err := c.runTxn(self.newClaimDeletion(claimRevision)); err != nil {
		return err
	}
	return c.send()
}

func (c lockCall) callLockTokenMethod(ctx context.Context, methodName string, request lockMessage, response proto.Message) error {
	return c.lockTokenClient.CallMember(ctx, "/"+lockTokenServiceName+"/"+methodName, request, response)
}

// requestLockToken returns nil if the call needs no lock token or gets none, as from an earlier release. It then waits without one.
func (c lockCall) requestLockToken(name []byte, self contender, claimRevision int64) *lockMessage {
	if c.lockTokenClient == nil || !c.lockTokenClient.NeedsLockToken(c.ctx) {
		return nil
	}
	request := c.schema.newMessage("Ticket", protoreflect.ValueOfBytes(name), protoreflect.ValueOfInt64(self.lease),
		protoreflect.ValueOfInt64(self.createRevision), protoreflect.ValueOfInt64(claimRevision))
	lockToken := c.schema.newMessage("Ticket")
	err := c.callLockTokenMethod(c.ctx, issueMethodName, request, lockToken)
	if err != nil || len(lockToken.getField("signature").Bytes()) == 0 {
		return nil
	}
	return &lockToken
}

// shouldUseLockToken reports whether a step that failed with err can be repeated with c.lockToken.
func (c lockCall) shouldUseLockToken(err error) bool {
	return c.lockToken != nil && errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
}

// waitWithLockToken runs waitUntilOldest on a member.
func (c lockCall) waitWithLockToken() (*pb.ResponseHeader, error) {
	// This type has the encoding of the message "Header".
	var response pb.CompactionResponse
	err := c.callLockTokenMethod(c.ctx, waitMethodName, *c.lockToken, &response)
	// A retry could wait for memory that the successors of this call hold.
	if status.Code(err) == codes.Unimplemented || isOverloadError(err) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return response.Header, err
}
