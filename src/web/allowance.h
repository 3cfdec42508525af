// Memory that the requests in progress share.
#pragma once

#include <atomic>
#include <memory>

#include "base/fail.h"

namespace freezeframe::web {

// Thread-safe. It must outlive its shares.
class Allowance {
 public:
  struct GiveBack {
    std::size_t bytes = 0;
    void operator()(std::atomic<std::size_t>* used) const { *used -= bytes; }
  };
  using Share = std::unique_ptr<std::atomic<std::size_t>, GiveBack>;

  // `used_by` ends the sentence "N MiB of ...".
  constexpr Allowance(std::size_t bytes, std::string_view used_by)
      : bytes_(bytes), used_by_(used_by) {}

  // Fails with `overloaded` if it does not fit. A share that is alone may have any size.
  Result<Share> take(std::size_t bytes) {
    const std::size_t others = used_.fetch_add(bytes);
    Share share(&used_, {bytes});
    if (others == 0 || others + bytes <= bytes_) return share;
    return fail(ErrorCode::overloaded, "{} MiB of {}", others >> 20U, used_by_);
  }

 private:
  std::size_t bytes_;
  std::string_view used_by_;
  std::atomic<std::size_t> used_ = 0;
};

}  // namespace freezeframe::web
