// Something that the requests in progress share, such as memory or threads.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/fail.h"

namespace freezeframe::web {

// Guests take nothing from the others. They have half as much again between them, and one guest may
// have half of that. Thread-safe. It must outlive its shares.
class Allowance {
 public:
  struct GiveBack {
    std::size_t amount = 0;
    std::string guest;
    void operator()(Allowance* allowance) const;
  };
  using Share = std::unique_ptr<Allowance, GiveBack>;

  // A refusal says how many `unit`s are in use, and ends with `used_by`.
  Allowance(std::size_t amount, std::string_view used_by, std::size_t unit = 1) noexcept
      : amount_(amount * unit), unit_(unit), used_by_(used_by) {}

  // `guest` is its name, or empty for anyone else. Fails with `overloaded` if it does not fit. A
  // share that is alone may have any size.
  Result<Share> take(const std::string& guest, std::size_t amount = 1);

  std::size_t used() const;

 private:
  std::size_t amount_;
  std::size_t unit_;
  std::string_view used_by_;
  mutable std::mutex mutex_;
  std::size_t used_ = 0;
  std::map<std::string, std::size_t> held_;
};

constexpr std::size_t mebibyte = 1 << 20;

}  // namespace freezeframe::web
