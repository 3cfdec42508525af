#include "runtime/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "runtime/clock.h"
#include "runtime/descriptor.h"
#include "runtime/timing.h"

namespace freezeframe {
namespace {

struct Launch {
  const char* program;
  char* const* arguments;
  int input;
  int output;
  Lifetime lifetime;
  pid_t parent;
};

// Runs in the parent's memory, so it makes system calls and nothing else.
[[noreturn]] void become(const Launch& launch) {
  if (launch.lifetime == Lifetime::detached) {
    ::setsid();
  } else if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != launch.parent) {
    ::_exit(1);
  }
  ::dup2(launch.input, STDIN_FILENO);
  ::dup2(launch.output, STDOUT_FILENO);
  ::dup2(launch.output, STDERR_FILENO);
  // An inherited pipe would keep whoever reads our parent's output waiting.
  ::close_range(STDERR_FILENO + 1, ~0U, 0);
  sigset_t none;
  sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  ::execv(launch.program, launch.arguments);
  ::_exit(1);
}

// posix_spawn cannot tie a child to its parent, and fork would stall a large parent under load.
pid_t start(const Launch& launch) {
  const pid_t child = ::vfork();   // NOLINT(*.vfork)
  if (child == 0) become(launch);  // NOLINT(*.Vfork)
  return child;
}

// Unlike its id, a process's descriptor can never come to mean another process.
Descriptor handle_of(int process) {
  return Descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
}

void send_signal(const Descriptor& handle, int signal) {
  ::syscall(SYS_pidfd_send_signal, handle.get(), signal, nullptr, 0);
}

bool ends_by(const Descriptor& handle, Uptime deadline) {
  pollfd wanted{handle.get(), POLLIN};
  while (handle) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - steady_now());
    const int ready = ::poll(&wanted, 1, static_cast<int>(std::max(left, 0ms).count()));
    if (ready >= 0 || errno != EINTR) return ready > 0;
  }
  return true;
}

bool has_been_told_to_end(int process) {
  constexpr std::uint64_t fatal = 1U << (SIGKILL - 1) | 1U << (SIGTERM - 1) | 1U << (SIGINT - 1);
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::uint64_t pending = 0;
  for (std::string word; status >> word;) {
    if (word == "ShdPnd:") status >> std::hex >> pending;
  }
  return (pending & fatal) != 0;
}

}  // namespace

Result<int> spawn_self(const std::vector<std::string>& arguments, const std::filesystem::path& log,
                       Lifetime lifetime) {
  const Descriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor output(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!input || !output) return fail_errno("open", log.native());
  // By its path, so that `ps` shows its name; unless it has been replaced since we started.
  std::error_code ignored;
  std::string program = std::filesystem::read_symlink("/proc/self/exe", ignored);
  std::vector<std::string> words = arguments;
  words.insert(words.begin(), program);
  if (::access(program.c_str(), X_OK) != 0) program = "/proc/self/exe";
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  const pid_t child =
      start({program.c_str(), pointers.data(), input.get(), output.get(), lifetime, ::getpid()});
  if (child < 0) return fail_errno("start", program);
  return child;
}

void start_children_at_one_address() {
  constexpr unsigned only_ask = 0xFFFF'FFFF;
  if (const int present = ::personality(only_ask); present >= 0)
    ::personality(static_cast<unsigned>(present) | ADDR_NO_RANDOMIZE);
}

bool child_has_ended(int process) { return ::waitpid(process, nullptr, WNOHANG) != 0; }

void wait_if_ending(int process, Duration patience) {
  const Descriptor handle = handle_of(process);
  if (has_been_told_to_end(process)) ends_by(handle, steady_now() + patience);
}

void end_processes(const std::vector<int>& processes, Duration patience) {
  std::vector<Descriptor> handles;
  for (const int process : processes) {
    const Descriptor& handle = handles.emplace_back(handle_of(process));
    send_signal(handle, SIGTERM);
    send_signal(handle, SIGCONT);
  }
  const Uptime deadline = steady_now() + patience;
  for (const Descriptor& handle : handles) {
    if (!ends_by(handle, deadline)) send_signal(handle, SIGKILL);
  }
  for (const Descriptor& handle : handles) ends_by(handle, deadline + timing::patience_after_kill);
  for (const int process : processes) child_has_ended(process);
}

}  // namespace freezeframe
