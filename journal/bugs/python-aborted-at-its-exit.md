# Python aborted at its exit beside a subscriber

**Who found it.** An independent test of the clients.

**How it showed.** A program whose daemon thread was in `subscribe` died of SIGABRT as it ended.

**Cause.** An exiting interpreter ends such a thread by unwinding it when it takes the lock back, and that happened in a destructor.

**Fix.** The thread waits there for the process to end.

**Tests.** `test_python_exit.py`.

**Cost.** None.
