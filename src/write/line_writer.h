// Writes records that come as lines of text, and answers each with a line.
#pragma once

#include <cstdio>

#include "write/shared_gateway.h"

namespace freezeframe {

struct Lines {
  int input = -1;
  std::FILE* output = nullptr;
  std::optional<Duration> precision;  // If they are line protocol. Otherwise they are JSON.
  std::string sensor_class;           // Of new sensors, in place of the gateway's own.
  // If it is given, the input ends once this is true. Any thread may call it.
  std::function<bool()> should_stop;
};

// Reads the input to its end. Fails with `rejected` if any record was, after answering them all.
// With a spool, it outlasts an outage for as long as more input may come.
Result<> write_lines(const std::string& cluster_file, const GatewayOptions& options,
                     const Lines& lines);

// The same through a gateway that goes on afterwards. The input has at most `size` bytes.
Result<> write_lines(SharedGateway& shared, const Lines& lines, std::size_t size);

// Full disks are one more reason for no progress: what a writer has been given may yet be saved.
template <class T>
Result<T> as_for_a_writer(Result<T> result) {
  if (!result && result.error().code == ErrorCode::no_space)
    result.error().code = ErrorCode::unavailable;
  return result;
}

}  // namespace freezeframe
