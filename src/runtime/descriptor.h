// An owned file descriptor, and errors from system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/fail.h"

namespace freezeframe {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) ::close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// The error in `errno`, as "cannot <action> <object>: <cause>".
inline tl::unexpected<Error> fail_errno(std::string_view action, std::string_view object) {
  const int number = errno;
  ErrorCode code = ErrorCode::failed;
  if (number == ENOENT) code = ErrorCode::not_found;
  std::string cause = std::generic_category().message(number);
  if (number == ENOSPC || number == EDQUOT) {
    code = ErrorCode::no_space;
    cause = fmt::format("the disk is full ({})", cause);
  }
  return fail(code, "cannot {} {}: {}", action, object, cause);
}

}  // namespace freezeframe
