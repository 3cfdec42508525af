#include "campaign.h"

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>

#include <cstring>
#include <fstream>
#include <map>

#include "base/check.h"
#include "world/world.h"

namespace freezeframe::sim {
namespace {

constexpr std::uint64_t seeds_per_child = 25;
constexpr std::uint64_t repeat_every = 50;  // These seeds run twice, and must do the same.
constexpr unsigned cpu_seconds_per_seed_max = 120;

struct Seeds {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

// A child tells its parent everything through standard error: "@seed N" as it begins each seed,
// "@path COUNT NAME" at its end, and anything else only when it fails.
[[noreturn]] void run_as_child(const Campaign& campaign, Seeds seeds) {
  for (std::uint64_t seed = seeds.first; seed < seeds.end; ++seed) {
    fmt::print(stderr, "@seed {}\n", seed);
    const itimerval limit{.it_value = {.tv_sec = cpu_seconds_per_seed_max}};
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    const std::uint64_t fingerprint = campaign.run(seed);
    REQUIRE(seed % repeat_every != 0 || campaign.run(seed) == fingerprint,
            "two runs of this seed differ");
  }
  for (const auto& [name, count] : RarePath::counts()) {
    fmt::print(stderr, "@path {} {}\n", count, name);
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): one thread, and the leak check runs at exit.
}

class Runner {
 public:
  explicit Runner(const Campaign& campaign)
      : campaign_(campaign), waiting_{{campaign.first, campaign.first + campaign.count}} {}

  bool run_campaign() {
    do {
      while (children_.size() < campaign_.jobs && has_work()) spawn(take_seeds());
      if (!children_.empty()) reap();
    } while (!children_.empty() || has_work());
    summarise();
    return failures_ == 0;
  }

 private:
  struct Child {
    Seeds seeds;
    int output = -1;
  };

  bool has_work() const { return !waiting_.empty() && failures_ < campaign_.failures_max; }

  Seeds take_seeds() {
    Seeds& next = waiting_.back();
    const Seeds taken{next.first, std::min(next.end, next.first + seeds_per_child)};
    next.first = taken.end;
    if (next.first == next.end) waiting_.pop_back();
    return taken;
  }

  void spawn(Seeds seeds) {
    const int output = memfd_create("sim", 0);
    const pid_t pid = output < 0 || std::fflush(stdout) != 0 ? -1 : fork();
    REQUIRE(pid >= 0, "cannot start a child process: error {}", errno);
    if (pid == 0) {
      dup2(output, STDERR_FILENO);
      run_as_child(campaign_, seeds);
    }
    children_[pid] = {seeds, output};
  }

  void reap() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    std::ifstream output(fmt::format("/proc/self/fd/{}", child.output));
    close(child.output);

    std::uint64_t seed = child.seeds.first;
    std::string complaint;
    for (std::string line; std::getline(output, line);) {
      if (line.starts_with("@seed ")) {
        seed = std::stoull(line.substr(6));
      } else if (line.starts_with("@path ")) {
        paths_[line.substr(line.find(' ', 6) + 1)] += std::stoull(line.substr(6));
      } else if (complaint.empty()) {
        complaint = line;
      }
    }
    seeds_run_ += seed + 1 - child.seeds.first;
    if (status == 0) return;
    ++failures_;
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGVTALRM) complaint = "it took too long";
    if (complaint.empty()) complaint = fmt::format("ended with wait status {}", status);
    fmt::print("{} {}  # {}\n", campaign_.replay, seed, complaint);
    if (seed + 1 < child.seeds.end) waiting_.push_back({seed + 1, child.seeds.end});
  }

  void summarise() const {
    std::size_t unreached = 0;
    for (const auto& [name, count] : paths_) {
      unreached += count == 0 ? 1 : 0;
      if (!campaign_.lists_rare_paths) continue;
      fmt::print("{:>12}  {}\n", count == 0 ? "never" : fmt::to_string(count), name);
    }
    fmt::print("{} seeds from {}: {} failed; {} of {} rare paths reached\n", seeds_run_,
               campaign_.first, failures_, paths_.size() - unreached, paths_.size());
  }

  const Campaign& campaign_;
  std::vector<Seeds> waiting_;
  std::map<pid_t, Child> children_;
  std::map<std::string, std::uint64_t> paths_;
  std::uint64_t seeds_run_ = 0;
  std::uint64_t failures_ = 0;
};

}  // namespace

bool run_campaign(const Campaign& campaign) { return Runner(campaign).run_campaign(); }

}  // namespace freezeframe::sim
