package transport

// ServiceCensus carries the counts of a member's clients.
const ServiceCensus Service = 6
