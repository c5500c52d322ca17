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
// Campaign has expired. Before it waits, the proxy therefore obtains a ticket for the existing key.
// With that ticket and the expired JWT, any member finishes the wait or deletes the key. Neither
// creates a key or changes a value, so a repeated or late copy is harmless. The wait writes the key only to
// void another call's claim, and the oldest key gets no further claim, so a ticket causes at most one write.
// See journal/bugs/bug-610-lock-beyond-token-ttl.md.

const ticketServiceName = "steadykv.LockTicket"

// The methods of ticketServiceName, which only members serve.
const issueMethodName, waitMethodName, deleteMethodName = "Issue", "Wait", "Delete"

var ticketMethods = []lockMethod{
	{ticketServiceName, issueMethodName, "Ticket", "Ticket", lockCall.serveTicketIssue, false},
	{ticketServiceName, waitMethodName, "Ticket", "Header", lockCall.serveTicketWait, false},
	{ticketServiceName, deleteMethodName, "Ticket", "Header", lockCall.serveTicketDelete, false},
}

// TicketAuthority signs and verifies the tickets of a member. subject identifies a key and its claim.
type TicketAuthority interface {
	// IssueTicket returns nil unless the caller in ctx has a valid JWT, and the member can sign.
	IssueTicket(ctx context.Context, subject []byte) []byte
	// VerifyTicket returns a context whose calls ignore the expiry of the caller's JWT.
	VerifyTicket(ctx context.Context, subject, ticket []byte) (context.Context, error)
}

// TicketClient connects a proxy to the members' ticketServiceName.
type TicketClient interface {
	// NeedsTicket reports whether the caller in ctx has a JWT that expires.
	NeedsTicket(ctx context.Context) bool
	// CallMember repeats a call on one member after another, until one answers.
	CallMember(ctx context.Context, fullMethodName string, request, response proto.Message) error
}

func formatContenderKey(name []byte, lease int64) []byte {
	return fmt.Appendf(nil, "%s/%x", name, lease)
}

// readTicket returns the fields of a "Ticket" message, and the subject of its signature.
func readTicket(ticket lockMessage) (self contender, claimRevision int64, subject []byte) {
	lease := ticket.getField("lease").Int()
	self = contender{formatContenderKey(ticket.getField("name").Bytes(), lease), ticket.getField("rev").Int(), lease}
	claimRevision = ticket.getField("claim_rev").Int()
	return self, claimRevision, fmt.Appendf(nil, "%d %d %s", self.createRevision, claimRevision, self.key)
}

// serveTicketIssue signs only past revisions of an existing key, so no ticket applies to a later key with that name.
func (c lockCall) serveTicketIssue(request lockMessage) error {
	self, claimRevision, subject := readTicket(request)
	response, err := c.runIfPresent(self, self.newGet())
	if err != nil {
		return err
	}
	if !response.Succeeded || self.createRevision == 0 || claimRevision > response.Responses[0].GetResponseRange().Kvs[0].ModRevision {
		return errSessionExpired
	}
	return c.send(request.getField("name"), request.getField("lease"), request.getField("rev"), request.getField("claim_rev"),
		protoreflect.ValueOfBytes(c.ticketAuthority.IssueTicket(c.ctx, subject)))
}

func (c lockCall) serveTicketWait(request lockMessage) (err error) {
	self, claimRevision, subject := readTicket(request)
	if c.ctx, err = c.ticketAuthority.VerifyTicket(c.ctx, subject, request.getField("signature").Bytes()); err != nil {
		return err
	}
	c.hasEffect, c.isAuthorizedByTicket = true, true
	header, err := c.waitUntilOldest(request.getField("name").Bytes(), self, claimRevision)
	if err != nil {
		return err
	}
	return c.send(convertMessage(header))
}

func (c lockCall) serveTicketDelete(request lockMessage) (err error) {
	self, claimRevision, subject := readTicket(request)
	if c.ctx, err = c.ticketAuthority.VerifyTicket(c.ctx, subject, request.getField("signature").Bytes()); err != nil {
		return err
	}
	if _, err := c.runTxn(self.newClaimDeletion(claimRevision)); err != nil {
		return err
	}
	return c.send()
}

func (c lockCall) callTicketMethod(ctx context.Context, methodName string, request lockMessage, response proto.Message) error {
	return c.ticketClient.CallMember(ctx, "/"+ticketServiceName+"/"+methodName, request, response)
}

// requestTicket returns nil if the call needs no ticket or gets none, as from an earlier release. It then waits without one.
func (c lockCall) requestTicket(name []byte, self contender, claimRevision int64) *lockMessage {
	if c.ticketClient == nil || !c.ticketClient.NeedsTicket(c.ctx) {
		return nil
	}
	request := c.schema.newMessage("Ticket", protoreflect.ValueOfBytes(name), protoreflect.ValueOfInt64(self.lease),
		protoreflect.ValueOfInt64(self.createRevision), protoreflect.ValueOfInt64(claimRevision))
	ticket := c.schema.newMessage("Ticket")
	err := c.callTicketMethod(c.ctx, issueMethodName, request, ticket)
	if err != nil || len(ticket.getField("signature").Bytes()) == 0 {
		return nil
	}
	return &ticket
}

// shouldUseTicket reports whether a step that failed with err can be repeated with c.ticket.
func (c lockCall) shouldUseTicket(err error) bool {
	return c.ticket != nil && errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
}

// waitWithTicket runs waitUntilOldest on a member.
func (c lockCall) waitWithTicket() (*pb.ResponseHeader, error) {
	// This type has the encoding of the message "Header".
	var response pb.CompactionResponse
	err := c.callTicketMethod(c.ctx, waitMethodName, *c.ticket, &response)
	// A retry could wait for memory that the successors of this call hold.
	if status.Code(err) == codes.Unimplemented || isOverloadError(err) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return response.Header, err
}
