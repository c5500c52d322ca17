package admission

import (
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
)

const (
	// connectionBytes is the memory of an idle TLS connection without its streams.
	connectionBytes = 8 << 10
	// baseShareBytes is the lowest minShareBytes of fitsFairShare. For working calls, that is
	// also the free memory divided by workingShareDivisor.
	baseShareBytes      = 64 << 10
	workingShareDivisor = 64
	// contendedShareDivisor divides the rest of a budget's third quarter.
	contendedShareDivisor = 16
	// applierBudgetBytes is the cost of the transactions that one member may have in
	// flight. The applier processes applierBytesPerMicrosecond of it.
	applierBudgetBytes         = 256 << 20
	applierBytesPerMicrosecond = 16 << 10
	// applierRestFactor leaves the applier to others for most of the time, even if five members propose such transactions.
	applierRestFactor = 10
)

// The indexes of the budgets in an Account.
const (
	bodiesIndex = iota
	responsesIndex
	decodedIndex
	applierIndex
	budgetCount
)

// Clients has the budgets that all client connections share. A call reserves in the order of
// the fields, and never waits for a budget of which it holds a part, so calls cannot
// deadlock. See journal/admission.md.
type Clients struct {
	// Bodies is for large requests as they were received, and Decoded for their decoded form and their commands.
	Bodies, Decoded *SizedBudget
	// Responses is for sorts, backups and responses.
	Responses *SizedBudget
	// Applier is for the keys and values that a transaction makes the applier read.
	Applier    *SizedBudget
	processors processorSlots

	// callBytes is the memory of all open calls. It shares connectionLimitBytes with connections.
	callBytes [callClassCount]atomic.Int64
	// workingAccountCount is the number of accounts with a CallWorking.
	workingAccountCount         atomic.Int64
	connectionLimitBytes        int64
	connections                 *Budget
	maxResponseBytes            int64
	accountCount, rejectedCount atomic.Uint64
	progressChecks              progressBatch
}

// NewClients returns the budgets of limits. It lowers descriptors.Clients to the connections that fit into memory.
func NewClients(limits Limits, descriptors *Descriptors, processorCount int) *Clients {
	descriptors.Clients = NewBudget(min(descriptors.Clients.Capacity(), int(limits.ConnectionBytes/4*3/connectionBytes)))
	return &Clients{
		Bodies: newSizedBudget(bodiesIndex, limits.RequestBytes/2), Decoded: newSizedBudget(decodedIndex, limits.RequestBytes/2),
		Responses: newSizedBudget(responsesIndex, limits.ResponseBytes), Applier: newSizedBudget(applierIndex, applierBudgetBytes),
		processors:           processorSlots{slots: NewBudget(max(1, processorCount/2))},
		connectionLimitBytes: limits.ConnectionBytes, connections: descriptors.Clients,
		maxResponseBytes: max(limits.ResponseBytes, limits.TotalBytes/4),
	}
}

// GetMaxResponseBytes returns the memory above which one response must be rejected.
func (c *Clients) GetMaxResponseBytes() int64 { return c.maxResponseBytes }

// GetConnectionBytes returns the memory that is charged for connections and their open calls.
func (c *Clients) GetConnectionBytes() (byteCount int64) {
	for class := range c.callBytes {
		byteCount += c.callBytes[class].Load()
	}
	return byteCount + int64(len(c.connections.used))*connectionBytes
}

// CountConnections returns the number of client connections.
func (c *Clients) CountConnections() int { return len(c.connections.used) }

// GetRejectedCount returns the number of calls that were rejected for lack of memory.
func (c *Clients) GetRejectedCount() uint64 { return c.rejectedCount.Load() }

// ReleaseAfterRest releases a reservation of Clients.Applier after a multiple of the time that the applier needed for it.
func ReleaseAfterRest(reserved Reservation) {
	if rest := applierRestFactor * time.Duration(reserved.byteCount/applierBytesPerMicrosecond) * time.Microsecond; rest >= time.Millisecond {
		time.AfterFunc(rest, new(reserved).Release)
	} else {
		reserved.Release()
	}
}

// Link is the connection of an Account.
type Link interface {
	// GetWrittenBytes returns the bytes that the socket has accepted.
	GetWrittenBytes() int64
	// Evict closes the connection, which has stalled while others wait for its memory.
	Evict(cause error)
}

// Account is what one connection holds of each budget.
type Account struct {
	Source    fairness.Source
	id        uint64
	clients   *Clients
	link      Link
	callBytes [callClassCount]atomic.Int64
	heldBytes [budgetCount][sizeClassCount]atomic.Int64
	// transfers has the elements bodiesIndex and responsesIndex.
	transfers [2]transfer
	// receivedBytes counts the bytes of requests.
	receivedBytes atomic.Int64
}

// Initialize must precede any use of a. Without a link, a has no transfers.
func (a *Account) Initialize(clients *Clients, link Link) {
	a.id, a.clients, a.link = clients.accountCount.Add(1), clients, link
}

// GetID returns the fairness.Class.Connection of a.
func (a *Account) GetID() uint64 { return a.id }

// HasManyCalls reports whether the working calls of a exceed the share that each connection has.
func (a *Account) HasManyCalls() bool { return a.callBytes[CallWorking].Load() > baseShareBytes }

// IsLight reports whether a has less than a quarter of the calls of the mean connection
// that has any. An overload is then caused by others, and shedding their calls ends it.
func (a *Account) IsLight() bool {
	heldBytes := a.callBytes[CallWorking].Load()
	return heldBytes > 0 && 4*heldBytes*a.clients.workingAccountCount.Load() < a.clients.callBytes[CallWorking].Load()
}

// fitsFairShare reports whether a connection may hold heldBytes of a budget, which leaves freeBytes of
// limitBytes. The first half is for any connection. Of the third quarter, each gets only a small part of what
// is left, because connections that arrive in turn may never release. The last is for those within minShareBytes.
func fitsFairShare(heldBytes, minShareBytes, freeBytes, limitBytes int64) bool {
	return freeBytes >= limitBytes/2 || heldBytes <= (freeBytes-limitBytes/4)/contendedShareDivisor || heldBytes <= minShareBytes && freeBytes >= 0
}
