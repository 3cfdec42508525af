#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace freezeframe {
namespace {

std::atomic<RarePath*> first_path = nullptr;

}  // namespace

void check_failed(const char* condition, const char* why, const char* file, int line) {
  fmt::print(stderr, "{}:{}: bug: {} ({} is false)\n", file, line, why, condition);
  std::abort();
}

RarePath::RarePath(const char* name) : name_(name), next_(first_path.load()) {
  while (!first_path.compare_exchange_weak(next_, this)) {
  }
}

std::map<std::string, std::uint64_t> RarePath::counts() {
  std::map<std::string, std::uint64_t> counts;
  for (const RarePath* path = first_path; path != nullptr; path = path->next_) {
    counts[path->name_] += path->count_;
  }
  return counts;
}

}  // namespace freezeframe
