package admission

// DecodedOperationBytes is about the memory of a decoded compare or operation, which may take two bytes on the wire.
const DecodedOperationBytes = 320
