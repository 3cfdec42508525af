// Assertions, which stay in release builds, and marks on rare paths.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace freezeframe {

[[noreturn]] void check_failed(const char* condition, const char* why, const char* file, int line);

// Counts the times that one place in the code is reached, in this process.
class RarePath {
 public:
  explicit RarePath(const char* name);
  void reach() { count_.fetch_add(1, std::memory_order_relaxed); }

  // Every path in the program, reached or not, by name.
  static std::map<std::string, std::uint64_t> counts();

 private:
  const char* name_;
  std::atomic<std::uint64_t> count_ = 0;
  RarePath* next_;
};

template <std::size_t Size>
struct PathName {
  constexpr PathName(const char (&name)[Size]) { std::copy_n(name, Size, text.data()); }  // NOLINT
  std::array<char, Size> text{};
};

template <PathName Name>
inline RarePath rare_path{Name.text.data()};

}  // namespace freezeframe

// For bugs only; bad input gets an Error. A stopped replica is survivable, a wrong picture is not.
#define CHECK(condition, why) \
  ((condition) ? void() : ::freezeframe::check_failed(#condition, why, __FILE__, __LINE__))

// Marks a path that ordinary running seldom takes. The simulator reports how often it got there.
#define RARE_PATH(name) ::freezeframe::rare_path<name>.reach()
