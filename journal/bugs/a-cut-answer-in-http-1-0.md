# A cut answer in HTTP/1.0

**How it showed.** A range came with status 200, 3% of its records and an ordinary close, if the client rested for a minute or `serve` was stopped.

**Cause.** HTTP/1.0 has no last chunk, so only a reset says that an answer is not whole. It was asked for when a read failed. The timeout and the end of the process
close the socket by other ways.

**Fix.** The socket is set to reset before the first byte of such a stream, and set back only at a whole end. So every other way out resets it, a kill too.
The option is set on the server's thread, which owns the socket.

**Test.** `test_an_http_1_0_answer_is_whole_or_reset`.

**Cost.** None. An answer that is whole, but still in the kernel's buffer, is not reset, since the option has been cleared by then.
