// A subscription as `watch`, HTTP and Python offer it: it outlasts a stall, and an archive ends.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Whether the same read may yet succeed, if it is repeated.
bool is_stall(const Error& error);

class ReportStream {
 public:
  struct Options {
    double rate = 0;
    std::optional<Instant> from;
    ReadOptions read;
    bool gives_up = false;  // Once a picture is `read.wait` overdue. Otherwise it waits for ever.
  };

  // Called a few times a second during a wait, with the cause if the picture is overdue. An error
  // that it returns ends the wait.
  using Waiting = std::function<Result<>(const std::optional<Error>& stall)>;

  // `reader` must outlive it.
  static Result<ReportStream> open(Reader& reader, const Options& options);

  // Empty once an archive's last record has been given. After a failure it may be called again.
  Result<std::optional<TimedPicture>> next(const Waiting& waiting);

 private:
  std::unique_ptr<Subscription> subscription_;
  Duration wait_{};
  bool gives_up_ = false;
  Instant last_record_ = end_of_time;
  Instant given_through_ = beginning_of_time;
};

}  // namespace freezeframe
