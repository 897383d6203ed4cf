# The answer to a TLS key update stayed unsent

**Found by** CI. `TransportTest.FramesOfEverySizeArriveInOrderInBothDirections` failed in 5 of 144 runs under AddressSanitizer: every frame had arrived, but the connection still counted unsent bytes.

**Cause.** OpenSSL answers a request for a key update with the next write, or while it reads a second request. The transport sent nothing after such a read, so the answer waited for the next frame.
A server sends no heartbeat on a connection with unsent bytes.

**Fix.** The transport sends the output of a read.

**Test.** `KeyUpdateTest.RecordThatAReadProducesIsSent` sends two requests in a row, and failed without the fix.
